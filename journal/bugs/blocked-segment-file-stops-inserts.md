# A blocked segment file stopped inserts

- **Found by:** The developer of the store fixes (a model), from a tester's lead.
- **Symptom:** With only the reads of the leader's segment files blocked, each INSERT that had to check a page failed after 30 s, and the store stayed live and the leader.
- **Cause:** A store found a blocked volume only through its probe file and its log. The check of an insert runs outside the loop that detects stalls.
- **Fix:** The store counts its reads of segments and of the delta's tables while they are in flight. One that lasts 8 s counts as a blocked volume. The two INSERTs then took 9 s.
- **Rejected:** Timing whole checks or applies. A long one on a slow disk would count as blocked, and jobs would not be covered.
- **Tests:** `TestBlockedReadCountsAlthoughProbesReturn` in `store`, `TestMonitorCountsOnlyAReadThatDoesNotReturn` in `store/device`, and `TestReadOfATableIsMonitored` in `store/disk`.
- **Cost:** Two atomic additions for each read from a file, not timed. A store with one read that never returns loses its replicas after the repair delay.
