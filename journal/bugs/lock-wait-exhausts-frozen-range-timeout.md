# A lock wait used up the timeout for a frozen range

- **Found by:** A review of the code (a model). It was shown with injected replies, and not with real moves.
- **Symptom:** A write met a moving range, waited for a row lock for over a minute, and got 40001 as soon as it met another move.
- **Cause:** The timeout started at the first refusal, and included the lock wait.
- **Fix:** It starts again after a lock wait.
- **Test:** `testLockWaitBetweenMoves`.
- **Cost:** None.
