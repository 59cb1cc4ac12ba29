# Long generated names differed from those of PostgreSQL

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A migration's DROP CONSTRAINT IF EXISTS missed a foreign key, whose ON DELETE CASCADE then deleted rows.
- **Cause:** A name was cut at its end, not in its longer part. Names also lacked INCLUDE columns and the numbers of repeated
  expressions, and could repeat those of other tables.
- **Fix:** New names follow these rules of PostgreSQL. Stored names, and those that old descriptors derive for their sequences,
  stay.
- **Test:** `sql/ddl/testdata/tables.sql`: "Generated names".
- **Cost:** An unnamed constraint looks through all tables. A migration that used one of the former names must use the new one on
  a new database.
