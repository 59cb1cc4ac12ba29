# A catalog function without arguments ended its connection

- **Found by:** `TestLargestInputsStayWithinTheLimit`, on its first run.
- **Symptom:** `pg_last_wal_receive_lsn()` and `getdatabaseencoding()` panicked.
- **Cause:** Each call tested its first argument for NULL.
- **Fix:** Only a call with arguments does.
- **Test:** `sql/pgcatalog/testdata/catalogs.sql`.
- **Cost:** None.
