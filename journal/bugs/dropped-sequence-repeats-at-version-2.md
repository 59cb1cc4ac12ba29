# A dropped sequence repeated values before the upgrade

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** A transaction with any schema change committed the value 1 twice.
- **Cause:** Such a transaction took each missing sequence for one that it had created.
- **Fix:** It does so only for a sequence whose entry it has changed.
- **Test:** `TestDroppedSequenceGivesNoValueAtVersion2`.
- **Cost:** None.
