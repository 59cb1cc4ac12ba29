# EXECUTE with INTO stopped after one row

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `ROW_COUNT` was 1 after `EXECUTE 'UPDATE ... RETURNING id' INTO first_id` had changed three rows.
- **Cause:** `INTO` ended a dynamic statement at its first row, like a static one.
- **Fix:** `EXECUTE` reads all rows, as in PostgreSQL, so the side effects of a query happen too.
- **Test:** `sql/session/testdata/do_blocks.sql`.
- **Cost:** Such a query without `LIMIT` runs to its end.
