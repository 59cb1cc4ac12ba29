# A resynchronization fails after an unrelated write

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** At `REPEATABLE READ`, RESTART and `setval` to the maximum give 40001 after any write of the table since the snapshot.
- **Cause:** Only the last write of the table was known.
- **Fix:** From cluster version 3, a user of the sequence must have committed too. A table that the transaction has truncated is ignored.
- **Test:** `TestSetvalAfterRestartFailsOnlyForMissedWrites`.
- **Cost:** A second call to meta if the table was written.
