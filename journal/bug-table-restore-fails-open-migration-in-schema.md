# Two creators of tables in one schema conflict

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `restore --table` makes an open transaction that creates a table in the same schema fail with 40001, except in `public`.
- **Open:** Both change the version of the schema, which keeps a DROP SCHEMA from orphaning a table. No fix was tried.
- **Test:** `table_restore_fails_open_migration_in_schema.py` in testing/knownbugs, an expected failure.
