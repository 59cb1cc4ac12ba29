# A window over a locking subquery locked all its rows

- **Found by:** The developer (a model) of [an earlier fix](bug-outer-limit-does-not-bound-row-locks.md).
- **Symptom:** `SELECT id, row_number() OVER () FROM (SELECT ... FOR UPDATE SKIP LOCKED) j LIMIT 1` locked every row. PostgreSQL locks one.
- **Cause:** A window reads its whole partition before it returns a row.
- **Fix:** If no window has keys, no call reads a later row, and no sort or DISTINCT follows, a volatile input gets the query's LIMIT plus OFFSET.
- **Test:** `TestSubqueryLocksOnlyRowsThatAreRead` in `sql/session`, and `window.sql` in `testing/differential`.
- **Cost:** None.
- **Remains:** A window with keys, or under the LIMIT of an enclosing query, still reads a whole partition. A correlated WITH query with two uses is completed for
  one outer row before the next. Its scans take outer rows in batches, so a lazy one needs a suspended pipeline for each outer row. That was not built: it would give
  53200 for queries that work. `window_over_locking_subquery_locks_all_rows.py` in testing/knownbugs shows that case.
