# A table that information_schema listed could not be looked up

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A client passed each name from `information_schema.tables` to `regclass`, and got 42501 for a schema without `USAGE`.
- **Cause:** [The cast checks the schema](regclass-cast-needs-no-schema-usage.md), and `information_schema` listed every object.
- **Fix:** It omits a relation if the role has neither a privilege on it nor `USAGE` on its schema.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** Such a role sees fewer rows than under d01c3c0.
- **Rejected:** PostgreSQL hides every relation without a privilege, but the manual of d01c3c0 says that they are listed.
- **Later:** That leaked names and view definitions, so each view now has PostgreSQL's rule (`visibility.sql` in `sql/pgcatalog`).
