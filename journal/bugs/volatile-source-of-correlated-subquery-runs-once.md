# The volatile FROM item of a correlated subquery ran once for all rows

- **Found by:** An independent reviewer of the fixes to SQL (a model). It precedes them.
- **Symptom:** `(SELECT array_agg(id) FROM (SELECT id FROM items ORDER BY random() LIMIT 3) sample WHERE orders.id > 0)` gave every order the same items. PostgreSQL samples for each.
- **Cause:** An uncorrelated volatile relation in a repeated query was always the build side of a hash join, which runs once for the statement. The inner sides of outer joins, `IN` and `EXISTS` need that.
- **Fix:** The binder marks the first volatile `FROM` item of a correlated subquery that PostgreSQL does not merge into its parent. That item starts the join order, and is not hashed.
  PostgreSQL keeps it across executions if its plan happens to hash it, which Ordex does not imitate.
- **Open:** A second such item, the nullable side of an outer join, and the volatile offset of a window frame, still run once for the statement. An offset that also reads an outer column runs for each row.
  A frame offset is a scalar subquery, which cannot be the first item since it must follow the grouping.
- **Left to try:** A hash join whose build side is dropped at the start of each execution of a marked query.
- **Test:** The queries of correlated subqueries in `evaluation.sql`, which fail without the fix. `later_volatile_source_of_subquery_runs_once.py` in testing/knownbugs is an expected failure.
- **Changed test:** `TestOnlyARepeatableHashTableMayBeRebuilt` has its samples in `EXISTS`, where they are still hashed.
- **Cost:** Such an item is computed for each outer row, as in PostgreSQL (not timed).
