# A deferred setval repeated values

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** After GRANT on a table, a forward `setval` in the same transaction led to about 1,000 repeated IDs.
- **Cause:** It was published when the transaction ended, and other sessions had passed its value by then.
- **Fix:** It is committed at once unless the transaction has altered the sequence itself. The pending change of the table moves onto the resulting version, and the table keeps its write fence.
- **Test:** `TestSetvalAfterTableChangeAppliesAtOnce`.
- **Cost:** None.
