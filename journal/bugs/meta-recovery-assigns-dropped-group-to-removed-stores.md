# A recovery of meta assigned a dropped group to removed stores

- **Found by:** An independent tester of the fixes to recovery (a model), as a rare failure of `TestRecoveryFromRandomLostHistories`.
- **Symptom:** Meta was lost just after a shrink. `admin recover` ended with "group 3 is unchecked: store 5: peer is unavailable", or waited over 20 s for that group.
- **Cause:** A store still had a replica of a dropped group, so the survey completed the group's record with its old stores, which had been removed.
  The repair of those replicas starts after 20 s, and the check of the indexes gives up after 20 s.
- **Fix:** The record of a dropped group prefers running stores, as it did already for one without a replica.
- **Test:** `TestRecoveryAssignsADroppedGroupWithAReplicaToRunningStores`.
- **Cost:** None. Only the order of the candidates for the record changed.
