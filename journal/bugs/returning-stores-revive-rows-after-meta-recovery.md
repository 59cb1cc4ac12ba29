# Returning stores revived rows after a recovery of meta

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** Stores that had joined in meta's lost entries returned after `admin recover`. New groups were formed from their old replicas, and
  deleted rows reappeared. With new stores instead, a gateway that kept running gave 58000 for the new groups.
- **Cause:** The recovery skipped neither group IDs nor job IDs, and a complete view was merged into a gateway's topology, which so kept the lost
  groups and their required positions.
- **Fix:** The survey adds a dropped group 1,024 IDs after the highest that it finds. Meta refuses a store that only lost entries have registered. A
  complete view retires the groups and stores that it lacks. From cluster version 5 on, job IDs skip 65,536.
- **Rejected:** Skipping store IDs too would need a new command, and the disk ID already tells two stores with one ID apart. Removing the lost groups
  from a gateway's topology would break open transactions that look them up.
- **Test:** `TestRecoveryReusesNoGroupOrStoreOfTheLostHistory`, `TestCompleteViewRetiresTheGroupsAndStoresThatItLacks` and
  `TestRecoveryOfMetaSkipsJobIDs`.
- **Cost:** Each recovery of meta adds 1,024 slots to the arrays by group ID, and large transactions then buffer as in a large cluster. A refused store must start on an empty directory.
- **Follow-up:** The balancer took the highest group ID for the number of groups, and paused its measurements for minutes after the skip.
  `TestRecoveryFromRandomLostHistories` found that.
