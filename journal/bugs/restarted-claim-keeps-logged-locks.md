# A restarted SKIP LOCKED kept jobs that it did not return

- **Found by:** The developer of the fixes to locks (a model), beyond 16,384 locks. An independent tester of those fixes (a model) found the other triggers.
- **Symptom:** A claim restarted and returned newer jobs. Others skipped those of its first attempt until its transaction ended. That also took only a claim of
  over 1,024 rows, an earlier schema change, or about 1,024 earlier writes: 34 of 47 combinations.
- **Cause:** The end of the statement released only the locks in the memory of leaders, and only those after the last prepare of deferred writes.
- **Fix:** If a prepare is in the way, the statement restarts once more, from the point before its first claim and without its locks. A digest of the
  claimed keys spares that restart when two attempts have the same rows. All 47 combinations pass.
- **Rejected:** Releasing at every restart, which lets others skip jobs that the next attempt returns. Undoing single keys, which needs another command in the log.
- **Test:** `TestRestartedClaimKeepsOnlyTheJobsThatItReturns` in `sql/transaction`.
- **Cost:** Such a statement runs at least once more (not timed). Others skip the rows of its earlier attempts until that restart.
