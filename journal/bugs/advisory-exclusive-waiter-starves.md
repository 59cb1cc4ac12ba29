# Shared advisory locks starved an exclusive request

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** An exclusive request waited for over 20 s behind overlapping shared locks of 0.3 s.
- **Cause:** Neither the lock table nor the queue looked at waiters.
- **Fix:** The leader logs a shared request without its lock while an exclusive one waits, unless the owner holds the key. The
  queue grants it after that one, or before it if they would otherwise wait for each other.
- **Test:** `sql/transaction/testdata/advisory_locks.txt`: "a shared request queues behind an exclusive one". `TestLockWaits` in
  `sql/transaction`: "a shared request overtakes one that waits for it".
- **Cost:** A cycle through a queued request resolves within about a second, as in PostgreSQL.
- **Rejected:** Refusing the request without logging it could leak the lock, if an earlier copy was still being applied.
