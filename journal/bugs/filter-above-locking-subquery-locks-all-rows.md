# A filter above a locking subquery came after its locks

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** `WHERE id = 1` on a view with a FOR UPDATE subquery locked a row for each row of the view.
- **Cause:** A fix of volatile subqueries stopped the flattening of such views, and no condition was pushed into a volatile query.
- **Fix:** As in PostgreSQL, a condition on only its stable columns is pushed, except into a WITH query. A subquery that only locks does not prevent flattening.
- **Test:** `guards.sql` in `testing/differential`, and `TestSubqueryLocksTheRowsThatItSelects` in `sql/session`.
- **Cost:** A volatile WITH query is never flattened. Not timed.
- **Failed attempt:** Flattening into a grouped query took the lock once, after the grouping.
