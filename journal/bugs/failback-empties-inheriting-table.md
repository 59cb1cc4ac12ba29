# The failback empties a table that inherits from a corrected one

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `failback` corrected a table without a key, deleted all rows of a table that `INHERITS` from it, and succeeded.
- **Cause:** The correction read and deleted without `ONLY`, but compared with the rows of the parent alone. The child had been compared before.
- **Fix:** `ONLY`, unless the table is partitioned.
- **Test:** `TestFailbackLeavesRowsOfInheritingTable`.
- **Cost:** None.
