# Some valid statements got the SQLSTATE of a user's mistake

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `SET lock_timeout = '5s'; LOCK TABLE t` as one query string gave 25P01, and `ANALYZE` of a view 42809. A subquery as the offset of `RANGE`, `COLLATE` on an array and a default for a view's column got 42P10, 42804 and 42809, instead of 0A000.
- **Cause:** The last statement of a string counted as outside a block unless a query preceded it. The others shared the error of an invalid form.
- **Fix:** `LOCK TABLE` is in a block after any statement of its string, as `DECLARE` is. `ANALYZE` skips a view with a notice, and the three unsupported forms give 0A000.
- **Open:** `(SELECT ... LIMIT 2) OFFSET 1` and a `VIRTUAL` generated column give 42601, which comes from the grammar of PostgreSQL 17 that the parser has. The largest interval, written in microseconds, gives 22015. No fix was attempted for these.
- **Test:** `transactional.sql` in sql/ddl, and `objects.sql` in testing/differential. `rare_valid_forms_get_user_errors.py` in testing/knownbugs is an expected failure.
- **Cost:** None.
