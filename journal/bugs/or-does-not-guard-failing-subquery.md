# OR did not guard a subquery that can fail

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 22P02, 22012 or 21000 for a row that the first term had decided.
- **Cause:** AND and OR guarded only volatile existence tests, and ignored the error for a second row.
- **Fix:** They guard each correlated subquery that can fail.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** Such a subquery cannot drive the scan of its term. Not timed.
