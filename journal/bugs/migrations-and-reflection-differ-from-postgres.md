# Migrations and reflection differed from PostgreSQL

- **Found by:** An independent tester of clients (a model).
- **Symptom:** Reflection lost a column's collation and an interval default. `ALTER SEQUENCE AS` kept the old type's maximum, a serial column could not become `numeric`, and storage parameters gave 22023.
- **Cause:** Separate omissions in the catalogs and in DDL.
- **Fix:** `pg_collation` has `C` and `POSIX`. An interval default follows `IntervalStyle`. A bound at the old type's limit follows the type. A serial column's sequence becomes an ordinary default before the type changes. Storage parameters are ignored, as `fillfactor` was.
- **Test:** `column_options.sql` in `sql/ddl`.
- **Cost:** None.
