# A damaged table of an interrupted erasure prevented every start

- **Found by** an independent tester of the storage fixes (a model).
- **Symptom.** After a kill during `admin erase` and one flipped bit, each start ended with "group ID 2147483647 is above the limit". The same damage in group 0 was never repaired.
- **Cause.** The purge writes a tombstone in each of these groups, the first since the fix of the bounds of extents. An unreadable group counted as a replica, and only replicas were repaired.
- **Fix.** The two groups are never listed, and the repair loop drops their damaged tables. A purge that overlaps such a repair repeats its compaction, since it may have lost its tombstones.
- **Test.** `TestDamagedTablesOfAnInterruptedPurgeAreDropped` in `store/disk`. No test covers the overlap.
- **Cost.** None without damage.
