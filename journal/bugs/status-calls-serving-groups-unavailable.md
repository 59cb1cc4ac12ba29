# The status called serving groups unavailable

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** While `data/` blocked on all stores of a group, `admin status` counted it as unavailable, although it served. d01c3c0 reports it correctly.
- **Cause:** Meta dropped the replica reports of a stalled store, although one whose log works can still lead. After the repair delay, such a group also counted as lost.
- **Fix:** Placement records those reports, and uses them only to find a group's leader. The store still counts as silent, so its replicas are replaced. A store whose log blocks reports no leadership.
- **Tests:** `TestGroupOfAStalledLeaderIsAvailable` in `meta`, `TestStalledStoresKeepTheirGroupsAvailableAndAreReplaced` in `meta/placement`, and `TestReplicaWithBlockedDiskNamesNoLeader` in `replication`.
- **Rejected:** Treating the reports as ordinary ones would stop the repair of that store's other groups.
- **Cost:** None.
