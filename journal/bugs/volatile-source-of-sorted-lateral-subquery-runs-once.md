# The volatile FROM item of a sorted lateral subquery runs once for all rows

- **Found by:** An independent tester of [the fix for volatile sources](volatile-source-of-correlated-subquery-runs-once.md) (a model). It precedes that fix.
- **Symptom:** `LATERAL (SELECT n + i FROM (SELECT nextval('calls') n) a ORDER BY 1)` makes one call, and PostgreSQL one for each outer row. So do `DISTINCT`, a window, and a correlated `IN` in the select list.
  In any correlated subquery, so did the nullable side of an outer join, a second volatile item and the offset of a window frame.
- **Cause:** Only the first item of some kinds of subquery was marked, and a hash table lasted for the statement.
- **Fix:** The binder marks each correlated query that PostgreSQL does not turn into a join, and the optimizer its relations, after flattening. Those that can be joined to at most one row run for that row.
  The others are hashed, and the table is dropped after each execution if it depends on an outer column. A correlated `IN` that can be NULL reads its subquery in one pass, since its three tests shared one evaluation for equal outer values.
- **Rejected:** Dropping every table. PostgreSQL materializes an inner side without a parameter, and a large volatile view would be scanned for each outer row.
- **Measured:** Of 3,345 random queries with `nextval`, 1,223 now agree with PostgreSQL and 33 no longer do. 222 differ as before or otherwise. Those that were read depend on PostgreSQL's join order, or on the number of rows that it leaves unread.
  None is refused, none changes its plan without the call, and all agree when the call has a constant value.
- **Test:** `repetition.sql` in `testing/differential`, which fails without the fix.
- **Changed test:** `TestOnlyARepeatableHashTableMayBeRebuilt` has its samples in a `NOT EXISTS` of `WHERE`, where they are still hashed.
- **Cost:** Such items are computed for each outer row, as in PostgreSQL (not timed).
