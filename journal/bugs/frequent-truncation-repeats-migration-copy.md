# A table that was truncated often was never copied or verified

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `start` and `verify` took new snapshots without end.
- **Cause:** A `TRUNCATE` hides rows from earlier snapshots, and nothing prevented the next.
- **Fix:** The third read holds an `ACCESS SHARE` lock. Its position is that of a marker, emitted while a `SHARE` lock briefly excludes the writers.
- **Rejected:** Locking before the creation of a slot: that waits for the transaction of a `TRUNCATE` that waits for the lock.
- **Test:** `TestTableThatIsAlwaysTruncatedIsCopiedAndVerified`.
- **Cost:** A `TRUNCATE` waits for that read, and later statements on the table wait behind it.
