# pg_relation_size skipped the check of the schema

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `pg_relation_size('h.t')` succeeded without USAGE on `h`.
- **Cause:** The lookup of a `regclass` checked no privilege.
- **Fix:** [It does now](regclass-cast-needs-no-schema-usage.md).
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None.
