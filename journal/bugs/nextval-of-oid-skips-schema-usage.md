# nextval of an OID skipped the check of the schema

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `nextval('h.q'::regclass::oid)` succeeded without USAGE on `h`.
- **Cause:** The lookup of a `regclass` checked no privilege.
- **Fix:** [It does now](regclass-cast-needs-no-schema-usage.md).
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None.
