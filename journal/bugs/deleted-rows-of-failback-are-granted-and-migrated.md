# The rows that a failback keeps are granted to others, and migrated

- **Found by:** A review of recent fixes (a model). No release has it.
- **Symptom:** A role without privileges on a table could read and change [its deleted rows](failback-deletes-rows-written-only-to-source.md) in `ordex_deleted_...`. The next migration copied that schema to Ordex.
- **Cause:** The default privileges of the superuser applied to the new table. The list of the source's objects omitted only the other schemas of `migrate`.
- **Fix:** `failback` revokes every grant on the table before it commits. `start` omits the schema, and `check` has a note for it.
- **Test:** `TestDeletedRowsAreNeitherGrantedNorMigrated`, seen to fail without the fix.
- **Cost:** One query for each such table.
