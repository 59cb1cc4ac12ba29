# A migration that was rolled back kept its setval

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** The sequence was exhausted or set back.
- **Cause:** The rollback replayed `setval` unless the counter or the origin had changed, which a new type or CACHE does not do.
- **Fix:** A `setval` of an altered sequence is part of the transaction, and nothing is replayed.
- **Test:** `TestRollbackUndoesSetvalOfAlteredSequence`.
- **Cost:** None.
