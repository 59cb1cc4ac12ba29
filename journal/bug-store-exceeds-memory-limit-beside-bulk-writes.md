# A store exceeded its memory limit beside large writes

- **Found by** an independent tester who scripted the unconfirmed leads (a model).
- **Symptom.** With a limit of 128 MiB, four large writers and 32 scans took stores to 140 MiB within seconds, and to 197 MiB in a whole run.
- **Cause.** The binary alone has 39 MiB resident. The heap's share is 42 MiB, and its live objects reached 57: a follower's unapplied entries, replies of 1 MiB, and queued prepares.
  The runtime was then allowed half as much again for garbage, whatever was left.
- **Partial fix.** A replica that falls behind reads its backlog from the log, 1 MiB at a time. A reply has at most a 64th of the read buffers. Once the page cache is at its minimum,
  garbage gets only the memory that is left, and the store reports its memory as scarce, so that leaders spill and pace large prepares. [The window](bug-small-writes-time-out-beside-bulk-writes.md) bounds those in the log.
- **Tests.** `TestGarbageGetsOnlyTheMemoryThatIsLeft` and `TestBulkWindowBoundsTheWorkBeforeASmallWrite` in `store`, `TestReplyIsASmallPartOfTheBuffers` in `store/reads`, and `TestSlowReplicaReadsItsBacklogFromTheDisk` in `replication`.
- **Open.** The script's 30 s passed in 4 of 4 runs with all of these parts. Three runs of 150 s peaked at 132, 136 and 132 MiB, so the script now runs that long. At one such peak, about 45 MiB were outside the heap and the binary,
  mostly Pebble's. The plan counts two memtables, but four can be queued, and cursors pin others.
- **Failed attempts.** The window, the eviction and the limit on garbage alone gave 140 and 145 MiB. Memtables of half the size gave 158 MiB, in one run.
- **Cost.** Near the limit, a group takes about 20,000 keys of large prepares a second. The script's writers took 116 s before, and over 150 s after, on a shared machine.
  Below a limit of 576 MiB, a scan needs more requests.
