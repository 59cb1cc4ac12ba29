# A recovery of meta assigned a dropped group to removed stores

- **Found by:** An independent tester of the fixes to recovery (a model), as a rare failure of `TestRecoveryFromRandomLostHistories`.
- **Symptom:** Meta was lost just after a shrink. `admin recover` ended with "group 3 is unchecked: store 5: peer is unavailable", or waited over 20 s for that group.
- **Cause:** A store still had a replica of a dropped group, so the survey completed the group's record with its old stores, which had been removed.
  The repair of those replicas starts after 20 s, and the check of the indexes gives up after 20 s.
- **Fix:** The record of a dropped group prefers running stores, as it did already for one without a replica.
- **Test:** `TestRecoveryAssignsADroppedGroupWithAReplicaToRunningStores`. It failed in 4 of 4 runs without the fix, once it removed the stores of one group
  and waited for the deletion of the other replicas. Before that it failed in 1 of 4.
- **Cost:** None. Only the order of the candidates for the record changed.
