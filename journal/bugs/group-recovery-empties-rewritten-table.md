# The recovery of a group emptied a rewritten table without a warning

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** A table was rewritten by `ALTER COLUMN TYPE` while the later survivor was down. `admin recover` left it empty, although the report
  named only later transactions, imports and moves.
- **Cause:** Meta keeps the new primary index, whose rows only the lost replicas had.
- **Fix:** Before `--confirm`, the report names rewrites, and the tables of which the survivor has no row.
- **Rejected:** Keeping the survivor's old index: meta has forgotten its descriptor, and never stores the `USING` expression that would convert its
  rows.
- **Test:** `TestRecoverContinuesFromALaggingStore`.
- **Cost:** None. [A second fix](group-recovery-loses-old-rows-of-rewritten-table.md) keeps the old rows.
