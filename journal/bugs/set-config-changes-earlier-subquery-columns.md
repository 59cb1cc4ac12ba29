# set_config changed earlier columns of subqueries

- **Found by:** An independent tester of recent planner and sequence fixes (a model).
- **Symptom:** In `SELECT v.day, set_config('timezone', ...) FROM v`, `day` had the new zone.
- **Cause:** Only the query's own definitions were ordered. A column of a view or subquery is computed on first use.
- **Fix:** An ordered, otherwise unread copy of each such column precedes the `set_config`.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
