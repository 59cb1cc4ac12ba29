# A table that was truncated often was never copied or verified

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `start` and `verify` took new snapshots without end.
- **Cause:** A `TRUNCATE` hides rows from earlier snapshots, and nothing prevented the next.
- **Fix:** The third read holds an `ACCESS SHARE` lock. Its position is that of a marker, emitted while a `SHARE` lock briefly excludes the writers. The stream then still made no progress in 45 s, with a `TRUNCATE` every few milliseconds, since each ended a batch. A truncation now discards the batch's earlier changes of its table or partition, and is applied once for the batch.
- **Rejected:** Locking before the creation of a slot: that waits for the transaction of a `TRUNCATE` that waits for the lock.
- **Test:** `TestTableThatIsAlwaysTruncatedIsCopiedAndVerified` and `TestTruncationsOfBatchAreMerged`.
- **Cost:** A `TRUNCATE` waits for that read, and later statements on the table wait behind it.
