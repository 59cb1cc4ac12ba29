# A TRUNCATE after a scan lost an uncopied write

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** A migration copied a table, indexed it and truncated it. It committed, and a row that was inserted after the copy
  was gone.
- **Cause:** A truncation was told from a rewrite by the absence of a scan, which any earlier statement could have made.
- **Fix:** TRUNCATE records itself in the pending change.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a migration fails if its copy missed a write".
- **Cost:** None.
