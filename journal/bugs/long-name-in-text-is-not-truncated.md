# A long relation name in text was not found

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `pg_get_serial_sequence` returned NULL for a table name above 63 bytes.
- **Cause:** The parser truncates identifiers, but the lookup of names in text did not.
- **Fix:** `SplitQualifiedName` truncates them.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** None.
