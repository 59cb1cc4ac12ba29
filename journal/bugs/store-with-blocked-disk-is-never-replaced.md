# A store whose disk blocked was never replaced

- **Found by** an independent tester of replication (a model).
- **Symptom.** With every sync of one of four stores blocked, the store stayed `live`, and its groups kept two copies beside an idle spare.
- **Cause.** The store stopped its Raft heartbeats, but not those to meta.
- **Fix.** The heartbeat says that the store is stalled. Placement then treats it as silent, and meta publishes it as not live, unless one of its groups
  has no replica that is heard and not stalled.
- **Tests.** `TestPlacementIgnoresAStalledStore` and `TestStalledStoreIsLiveOnlyWithoutABetterReplica` in `meta`.
- **Cost.** One field, which an older meta ignores. A disk that blocks for 8 s plus `--repair-delay` now causes copies.
- **Checked** on real processes: with the syncs of all stores, all meta members, or both blocked for 20 s, ten reads of ten succeeded, and writes resumed within 1.3 s.
- **Rejected,** by reading: sending no heartbeat. If all disks stalled, no store would be live, and every gateway would fail its load balancer's
  check while reads still work.
