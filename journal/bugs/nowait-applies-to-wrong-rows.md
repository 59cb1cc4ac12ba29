# NOWAIT applied to the wrong rows

- **Found by:** An independent tester of writes (a model).
- **Symptom:** With NOWAIT in a subquery, an UPDATE waited for its row, or failed for a row without NOWAIT.
- **Cause:** The index of the first blocked key decided whether to wait.
- **Fix:** NOWAIT locks have a buffer of their own, which is flushed first.
- **Test:** `sql/transaction/testdata/locks.txt`: "NOWAIT applies to the rows of its own query".
- **Cost:** One more round of prepares for a statement that has both kinds.
