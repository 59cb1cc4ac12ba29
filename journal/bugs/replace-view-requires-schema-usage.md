# CREATE OR REPLACE VIEW required USAGE on the schema

- **Found by:** An independent tester of dumps (a model).
- **Symptom:** The owner of a view got 42501 with CREATE but no USAGE on its schema.
- **Cause:** The replacement looked the view up as ALTER does.
- **Fix:** It checks only the owner.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None.
