# A select list subquery failed on unselected rows

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 21000 or 22012 for a row that a later join drops.
- **Cause:** Subqueries and sort keys were evaluated before a join, with no test for failure.
- **Fix:** Those that can fail wait for the joins.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Such a subquery runs for each joined row unless it is memoized. Not timed.
