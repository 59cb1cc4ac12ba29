# Before the upgrade, a recovery of meta refused the stores that it waited for

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** At cluster version 4, several stores joined in the lost entries, and only one with a high ID ran during the survey. Those with lower IDs then exited with "joined the cluster in a history that
  'ordex admin recover' has discarded". Their groups stayed closed, and only `--abandon-groups` was left.
- **Cause:** At version 4, the state machine assigns only the next ID, unless meta is behind. The survey had skipped the lower ones.
- **Fix:** While the search lasts, such a store makes the leader repeat the survey, in which it registers.
- **Rejected:** Marking meta as behind for one registration only. Another store that passes its check meanwhile would get a wrong ID.
- **Test:** `TestRecoveryBeforeUpgradeAdmitsStoresAfterOneWithAHigherID`.
- **Cost:** Meta serves nothing for another 4 to 20 s, and skips timestamps and IDs again. A confirmation may have to be repeated.
