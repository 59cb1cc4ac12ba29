# A GRANT on public failed an open migration

- **Found by:** an independent tester of the catalog fixes (a model).
- **How it showed:** A transaction that created a table got 40001 after a GRANT on `public` or a table restore. `DROP SCHEMA public` failed 12 of 15 times beside DDL in other schemas.
- **Cause:** A creator required the schema's version from a possibly stale view, and a drop required the version of the whole catalog.
- **Fix:** A creator reads a new snapshot, and a change that keeps the schema's name keeps its writers. A drop uses meta's record of the last commit that used the schema (`requires_no_writes`); it first stores the built-in schema, if meta does not hold it. Also, `restore --table` again finds a table with `public.` in its own name.
- **Test:** `TestGrantOnPublicSchemaKeepsOpenMigration`, `TestDropOfPublicSchemaIgnoresOtherSchemas`, `TestRestoreOfTableWithSchemaInItsName`.
- **Cost:** One more snapshot for each commit that adds to `public`. The first change of `public` in a cluster's life still fails a creator whose commit is in flight at that moment. No format changes.
