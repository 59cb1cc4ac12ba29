# A canceled index build kept a store busy

- **Found by:** An independent tester of fixes (a model).
- **Symptom:** After CREATE INDEX with an expensive expression timed out, a store evaluated it for minutes, and other builds waited.
- **Cause:** The expressions of a backfill had no cancellation point.
- **Fix:** Backfills, samples, digests and imports end an expression with their request. `admin check` is a command that the operator can end.
- **Test:** `TestCanceledDerivationStopsWithinRow`.
- **Cost:** None.
