# An index build waited forever for a store whose disk blocked

- **Found by** an independent tester of replication (a model), and confirmed after stalled stores were replaced.
- **Symptom.** CREATE INDEX ran into its timeout of 70 s if a disk blocked before meta knew of it.
- **Cause.** The store's handler hung in a sync while its connection answered pings, so no caller counted it as unreachable.
- **Fix.** Once meta has a better replica for each of its groups, a stalled store closes the bulk connections on which handlers run. If all disks stall, jobs wait.
- **First attempt.** That alone left one of three builds hanging: the store was the only sorter of a small index, its groups were idle, and so its loop never
  stalled. While bulk handlers run, a store now writes a record without effect to its log once a second.
- **Tests.** `TestIndexBuildOutlivesABlockedDisk` in `testing/chaos`, and `TestProbeFindsTheBlockedDiskOfAnIdleStore` in `replication`.
- **Cost.** One small sync a second during jobs. Two builds beside a blocked disk took 12 s; a job can wait 30 s more before it gives up a store.
