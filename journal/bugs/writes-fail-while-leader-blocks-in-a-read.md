# Writes failed while a leader blocked in a read

- **Found by** an independent tester of the fixes for blocked disks (a model).
- **Symptom.** With the reads of a leading store blocked and its log working, each INSERT failed with 58000 after 30 s, and no election began.
- **Cause.** Only a blocked Raft loop counted as a stall. The check of an insert and the background applier read outside that loop.
- **Fix.** Each second a store reads one block of an unnamed file in `data/`, past the kernel's cache. After 8 intervals without a result it hands over its leaderships,
  refuses to be a successor, and reports a stall to meta.
- **Tests.** `TestLeaderWithBlockedDataResignsOnlyToABetterStore` in `replication`, and `TestOnlyAProbeThatDoesNotReturnCountsAsBlocked` in `store`.
- **Cost.** One read of 4 KiB a second, and two descriptors. A volume that blocks for 8 s plus `--repair-delay` now causes copies.
- **Checked** on real processes: with the reads of one, two and all three stores blocked for 28 s, an update and a read of cached rows took at most 0.38, 0.67 and 0.69 s.
- **Rejected,** by reading: stopping the Raft heartbeats, as for a blocked log, since two such stores would end writes that need no file. Timing each apply or read would take a long one for a blocked one.
- **Not detected:** a fault that blocks only some files of a volume.
