# DROP SCHEMA public missed a concurrent table

- **Found by:** an independent tester of operations (a model).
- **How it showed:** A drop of `public` and an open transaction that created a table or default privileges in it both committed.
- **Cause:** A new dependent gives its schema a new version, except for built-in objects and for the empty name under which `public` is stored.
- **Fix:** A creator's commit checks the version of `public`. A drop or rename looks for new members, and requires the catalog version that it saw (`ddl/required_objects.go`). Default privileges give the schema a new version.
- **Test:** `TestRemovalOfPublicSchemaConflictsWithNewMember`, `TestDropOfPublicSchemaConflictsWithDefaultPrivileges`.
- **Cost:** A drop or rename of `public` gets 40001 if any schema change commits during its own commit. No format changes. bug-grant-on-public-schema-fails-open-migration.md removes that cost.
- **Rejected:** A new version for each member, as in other schemas: all concurrent `CREATE TABLE` transactions would conflict.
