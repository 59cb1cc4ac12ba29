# SKIP LOCKED took the advisory locks of spare rows

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `WHERE pg_try_advisory_xact_lock(...) ... LIMIT 1 FOR UPDATE SKIP LOCKED` took 33 advisory locks, so other workers found no job.
- **Cause:** A batch has 32 or more spare candidates, in case the first are locked, and the filter ran for each.
- **Fix:** There are none if an earlier step calls a function with an effect on the session.
- **Test:** `TestSkipLockedRunsFilterWithSideEffectOnlyForNeededRows` in `sql/session`.
- **Cost:** Such a query with `LIMIT 1` takes a round trip for each row that it skips. Not timed.
