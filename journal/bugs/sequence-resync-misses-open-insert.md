# RESTART and setval repeated the ID of an open insert

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ALTER SEQUENCE ... RESTART` and `setval(sequence, (SELECT max(id) ...))` in one transaction missed the row of an open transaction, whose ID was then repeated.
- **Cause:** [The wait for open users](sequence-lock-deadlocks-with-open-writer.md) skips those that wait for a lock or have not written, ends after 5 s, and is absent at cluster version 2.
- **Fix:** The change records whether any user remains once it has the lock. If so, a `setval` whose query reads a table waits for them all, and runs again. It was skipped if the transaction had locked the sequence's table, which [missed some users](sequence-resync-with-table-change-misses-open-user.md).
- **Test:** `TestSetvalAfterRestartFollowsOpenUsers`.
- **Cost:** One more listing of the sessions for `ALTER SEQUENCE` in a larger transaction. Such a `setval` gives 40001 after 5 s or `lock_timeout`, at `REPEATABLE READ`, and where its query cannot run again.
- **Remains:** The listing misses the users on a gateway of d01c3c0.
