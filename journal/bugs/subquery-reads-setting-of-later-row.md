# A subquery reads the setting of a later row

- **Found by:** An independent reviewer of the fixes to SQL (a model). It precedes them.
- **Symptom:** With one `set_config` for each outer row, a lateral subquery that reads a table saw the last row's value in every execution. PostgreSQL shows it the value of its own row, unless the setting is an index condition.
- **Cause:** The reads of a batch of outer rows start together, so all their calls precede the subquery's expressions.
  The program of the stores, hash tables, memoized subqueries and sorted lists also kept the first row's value.
- **Fix:** Where the arguments of `set_config` can differ between rows, its step refuses read-ahead, and so does each earlier one that calls `current_setting`.
  Expressions that may depend on a setting, such as the time zone, are then evaluated at the gateway for each execution. Later conjuncts of `WHERE` follow that call.
- **Rejected:** Batches of one row for the whole statement, which would also slow the subquery's own joins.
- **Test:** `row_settings.sql` in `testing/differential`, which fails without the fix.
- **Cost:** Such a statement takes at least one round trip for each row and subquery, and its stores do not aggregate (not timed). A call with constants or parameters changes no plan.
