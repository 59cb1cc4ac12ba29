# A store exceeded its memory limit beside large writes

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** With a limit of 128 MiB, four large writers and 32 scans took stores to 140 MiB within seconds, and to 197 MiB in a whole run.
- **Causes.**
  - The heap's share is 42 MiB, and its live objects reached 57: a follower's unapplied entries, replies of 1 MiB, and queued prepares. The runtime was then allowed half as much again for garbage.
  - A store without reads populated its whole page cache, 20 MiB, also after the cache had shrunk to 2. Nothing released that.
  - The plan counts two memtables, but four could be queued, and cursors pinned others: up to 34 MiB. Pebble evicted its blocks for them, but their 13 MiB stayed in the C heap.
- **Fix.** A replica that falls behind reads its backlog from the log, 1 MiB at a time. A reply has at most a 64th of the read buffers. Once the page cache is at its minimum,
  garbage gets only the memory that is left. The store then reports its memory as scarce, until 24 MiB are free, so that leaders spill and pace large prepares, and it trims the C heap.
  [The window](small-writes-time-out-beside-bulk-writes.md) bounds the prepares in the log. Population stays within the cache's capacity and the limit. Below 192 MiB, only two memtables are queued.
- **Tests.** `TestGarbageGetsOnlyTheMemoryThatIsLeft`, `TestScarcityOfMemoryOutlastsASmallRecovery` and `TestBulkWindowBoundsTheWorkBeforeASmallWrite` in `store`, `TestReplyIsASmallPartOfTheBuffers` in `store/reads`,
  `TestPopulationStaysWithinTheCapacity` in `store/pagecache`, `TestBoundedMemtablesStayWithinTheirReserve` in `store/disk`, and `TestSlowReplicaReadsItsBacklogFromTheDisk` in `replication`. The trim has no test of its own.
- **Cost.** Near the limit, a group takes about 20,000 keys of large prepares a second. The script's writers took 116 s at first, and now over 150 s. Below a limit of 576 MiB, a scan needs more requests.
  At 128 MiB, inserting and updating 200,000 rows took 17.0, 11.7 and 11.7 s before the last four steps below, and 18.6, 15.0 and 8.7 s after them, timed alternately.

The machine was shared and overloaded. Each step includes the earlier ones, except where it is marked as rejected.

| Step | Highest peak of each run, MiB |
| --- | --- |
| The window, the eviction and the limit on garbage | 140, 145 |
| Smaller replies and pacing | 132, 136, 132, 118, 132, 134, 138, 133, 128 |
| Population within the capacity | 127, 121, 127 |
| The trim | 123, 121, 127 |
| Scarcity until 24 MiB are free | 128, 118, 129 |
| Rejected: memtables of half the size | 121, 147, and 158 in an earlier attempt |
| Two queued memtables | 120, 120, 127, 126, 116, 119, 119, 118, 123, 127, 124 |

The margin is small. Pacing reacts to the resident size, and nothing bounds the sum of the heap's parts in advance.
