# A recovery of meta continued from a replica that lacked moved rows

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Ranges moved to a group while one of its stores and meta's survivor were down. Only that store of the group ran during `admin recover`, which succeeded.
  800 or 900 of 1,200 old rows remained after all stores had returned.
- **Cause:** The survey raised the group's position only if the source named its destinations. A source cannot while it is silent or has just restarted,
  and at cluster version 4 they are ignored. After the repair delay, the group was re-formed from the lagging replica.
- **Fix:** A group with one replica and a silent store needs an entry more than that replica has. So it waits for another replica, or for a confirmation of its own.
  A store that has every group is exempt, since the sources continue from it too.
- **Test:** `TestRecoveryNeedsAConfirmationForASingleReplicaAfterLostMoves`.
- **Cost:** Such a recovery needs a second run, whose report says that the replica lacks an entry even if it has all.
