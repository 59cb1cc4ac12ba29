# A migration without advisory locks got 55000

- **Found by:** An independent tester of writes (a model).
- **Symptom:** After its gateway's pause, COMMIT reported released advisory locks, which clients do not retry.
- **Cause:** A table lock is an advisory lock, and the error did not tell them apart.
- **Fix:** A session that has only table locks gets 40001.
- **Test:** `TestLossOfATableLockIsRetryable` in `sql/transaction`.
- **Cost:** None.
