# A cast in a CHECK skipped the check of the schema

- **Found by:** An independent tester of dumps (a model).
- **Symptom:** A table's owner named an enum of a schema without USAGE in a CHECK or an index.
- **Cause:** These expressions are bound without a catalog.
- **Fix:** The statement checks the enums that their casts name.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None.
