# A variable of a DO block lost its collation

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `lower` of a record's field or of a `%TYPE` variable converted `É`, although the column has `COLLATE "C"`.
- **Cause:** A variable had a type but no collation.
- **Fix:** Fields and `%TYPE` take the collation of their source, and the binder gives it to their parameters. The arguments of `EXECUTE` have none, as in PostgreSQL.
- **Test:** `differential/testdata/collation.sql`.
- **Cost:** None.
