# Views of locks showed keys to a role that could not use the schema

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** `pg_locks` and `ordex_contention` showed the keys of a table to a role with `SELECT` on it, but without `USAGE` on its
  schema.
- **Cause:** `describeKey` tested only the table's privileges.
- **Fix:** It uses the check of a query, `CheckAccess`.
- **Test:** `TestContendedKeysAreListed`.
- **Cost:** None.
