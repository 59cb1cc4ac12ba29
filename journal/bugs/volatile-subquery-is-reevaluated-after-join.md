# One row of a WITH query had several values

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A random assignment in a select list subquery differed between the rows that it was joined to.
- **Cause:** The test for merging a subquery into its parent ignored nested queries.
- **Fix:** A query with a correlated volatile or locking relation is not merged.
- **Test:** `rewrites.sql` in `testing/differential`. Its first case joined each row once, and so passed on d01c3c0; the second gives 999 values for 199 there. The random nested queries find it in d01c3c0.
- **Cost:** Such a query is kept in a hash table if it is not first in the join. Not timed.
- **Rejected:** Refusing every volatile query would keep `id IN (SELECT ... LIMIT 1 FOR UPDATE)` from driving its join, although
  it runs once.
