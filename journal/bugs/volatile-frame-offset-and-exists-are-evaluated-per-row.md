# A volatile frame offset and an uncorrelated EXISTS were evaluated for each row

- **Found by:** An independent tester of clients (a model). Release 0.4 has both.
- **Symptom:** `ROWS nextval('widths') PRECEDING` gave each row another frame. `WHERE EXISTS (SELECT WHERE nextval('calls') = 1)` kept one row of ten. PostgreSQL evaluates both once.
- **Cause:** An offset is an argument of the window call. The test became a semi-join, which the search may place after a table.
- **Fix:** A volatile offset becomes a scalar subquery. An uncorrelated test with a volatile call stays a subquery, which runs once.
- **Test:** The queries of `agents` in `evaluation.sql`, which fail without the fix.
- **Cost:** None.
