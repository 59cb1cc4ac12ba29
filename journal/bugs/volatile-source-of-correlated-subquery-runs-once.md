# The volatile FROM item of a correlated subquery ran once for all rows

- **Found by:** An independent reviewer of the fixes to SQL (a model). It precedes them.
- **Symptom:** `(SELECT array_agg(id) FROM (SELECT id FROM items ORDER BY random() LIMIT 3) sample WHERE orders.id > 0)` gave every order the same items. PostgreSQL samples for each.
- **Cause:** An uncorrelated volatile relation in a repeated query was always the build side of a hash join, which runs once for the statement. The inner sides of outer joins, `IN` and `EXISTS` need that.
- **Fix:** The binder marks the first volatile `FROM` item of a correlated subquery that PostgreSQL does not merge into its parent. That item starts the join order, and is not hashed.
  PostgreSQL keeps it across executions if its plan happens to hash it, which Ordex does not imitate.
- **Later fix:** [The other items and subqueries](volatile-source-of-sorted-lateral-subquery-runs-once.md).
- **Test:** The queries of correlated subqueries in `evaluation.sql`, which fail without the fix.
- **Changed test:** `TestOnlyARepeatableHashTableMayBeRebuilt` has its samples in `EXISTS`, where they are still hashed.
- **Cost:** Such an item is computed for each outer row, as in PostgreSQL (not timed).
