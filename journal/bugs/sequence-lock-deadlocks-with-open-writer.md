# The lock of a sequence deadlocked with an open writer

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A migration ran `ALTER SEQUENCE` and an `UPDATE`. An open transaction that had inserted and updated rows inserted again, and one of them got 40P01.
- **Cause:** [The sequence's lock](uncommitted-sequence-change-repeats-values.md) did not wait for the transactions that had taken values, since `nextval` holds no lock.
- **Fix:** In a larger transaction, a first fence stops only new users. The change polls the sessions of the cluster until the earlier ones have ended or wait for a lock, and then sets the strict fence. A later `setval` [checks for the users that remain](sequence-resync-misses-open-insert.md).
- **Test:** `TestSequenceChangeWaitsForOpenUsers`.
- **Cost:** One more catalog commit, a listing of the sessions, and a wait of at most 5 s or `lock_timeout`. A session's description has `sequence_ids`.
- **Rejected:** A shared lock in `nextval` would add a call to meta to every inserting transaction.
- **No promise broken:** The deadlock is still possible with a transaction that outlasts the wait, and at cluster version 2. It is detected, and its victim gets the retryable 40P01.
