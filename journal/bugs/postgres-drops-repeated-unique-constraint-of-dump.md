# PostgreSQL dropped a repeated UNIQUE constraint of a dump

- **Found by:** `TestRandomSchemasAreRestored`.
- **Symptom:** A constraint with the columns of another was missing after the load.
- **Cause:** `CREATE TABLE` of PostgreSQL merges them.
- **Fix:** The dump adds it with `ALTER TABLE`.
- **Test:** `TestUnusualDefinitionsAreRestored`.
- **Cost:** `ordex_tables.definition` lacks it.
