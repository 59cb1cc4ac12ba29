# The recovery of a group lost the old rows of a rewritten table

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** A table was rewritten while the survivor was down. After `admin recover --confirm`, 0 of the 1,000 rows that the survivor had remained.
- **Cause:** Meta kept only the new primary index, whose rows only the lost replicas had, and the recovery deleted the old one as unowned. Meta's leader
  also went on sending the last step of a move that the recovery had ended, which deletes keys as soon as the group has a leader.
- **Fix:** Meta keeps the descriptors that rewrites replace. The recovery makes the old primary index a table of its own, and names it in its report.
  The mover sends no step of a move that has ended.
- **Rejected:** Converting the rows into the table itself: that needs the `USING` expression and its session, and would revive rows that were deleted
  from intact groups. Forgetting a descriptor once all replicas have the new rows: a store can return on an old copy of its directory.
- **Test:** `TestRecoveryKeepsTheOldRowsOfRewrittenTables` and `TestMoveThatARecoveryHasEndedIsNotFinished`.
- **Cost:** The operator copies the rows back. Up to 4 MiB in meta. Rewrites from before cluster version 5, or before an erasure, are not covered.
