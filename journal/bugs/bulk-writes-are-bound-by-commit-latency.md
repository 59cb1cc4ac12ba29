# Large writes were bound by the latency of a commit

- **Found by** an independent tester of the latest changes to the store (a model). No release had the bug.
- **Symptom.** With 30 ms between stores, large inserts took 7 to 8 times as long as on d01c3c0.
- **Cause.** [The window of large commands](small-writes-time-out-beside-bulk-writes.md) held two prepares, and each stayed in it for the round trip and the sync too.
- **Fix.** The window adapts to what takes 200 ms, between one command and 32,768 keys. It at most doubles in a round, and one slow command narrows it at once.
- **Test.** `TestBulkWindowWidensOnlyWhileCommandsAreFast` in `store`.
- **Measurements,** alternating on a shared machine. The inserts took 9.1, 8.8 and 8.4 s before, 2.3, 1.6 and 2.1 s after, and 0.6 to 1.5 s on d01c3c0.
- **Cost.** The slowest single-row insert beside large writes took 0.32, 0.24 and 0.44 s before, and 0.46, 0.33 and 0.42 s after.
- **Rejected,** by reading: narrowing the window only after a small write, since the first one would wait without a bound.
