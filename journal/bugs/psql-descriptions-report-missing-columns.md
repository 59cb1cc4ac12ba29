# Two commands of psql reported missing columns

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** `\dd` and `\dO` gave 42703, as if their queries were wrong.
- **Cause:** System relations have no column `tableoid`, and `pg_collation` lacked six columns.
- **Fix:** A system column of a system relation gives 0A000 with its name. `\dO` has its columns and two functions, and lists `C` and `POSIX` with `S`.
- **Test:** `TestSystemQueries` and `pgcatalog/testdata/collations.sql`.
- **Cost:** None.
