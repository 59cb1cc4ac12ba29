# A window over a locking subquery locked all its rows

- **Found by:** The developer (a model) of [an earlier fix](outer-limit-does-not-bound-row-locks.md).
- **Symptom:** `SELECT id, row_number() OVER () FROM (SELECT ... FOR UPDATE SKIP LOCKED) j LIMIT 1` locked every row. PostgreSQL locks one.
- **Cause:** A window reads its whole partition before it returns a row.
- **Failed:** Giving the input the query's LIMIT. That covered no window with keys, under a filter or in a subquery.
- **Fix:** If an input with side effects already has the window's order, the aggregate also emits growing prefixes of a partition, and the window returns the rows
  whose results are final. Prefixes grow by 1/32, like the batches of locks. PostgreSQL 18 turned out to lock all rows if the window has keys, since it sorts locked rows again.
- **Refused:** A correlated WITH query with two uses is completed for one outer row before the next. A lazy one needs a suspended pipeline for each outer row, which would give
  53200 for queries that work. It now gives 0A000 at the first row that it would lock without a reader.
- **Test:** `TestWindowLocksOnlyRowsThatAreRead` and `TestSubqueryLocksOnlyRowsThatAreRead` in `sql/session`, and `window.sql` in `testing/differential`.
- **Cost:** Under a LIMIT that a filter never meets, such a window copies each row about 33 times (calculated, not measured).
