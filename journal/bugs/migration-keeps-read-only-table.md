# A migration keeps the read-only table of an earlier one

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After a failback and a drop of `ordex_migration`, a new migration took an empty read-only table, and `cancel` failed with 25006.
- **Cause:** An existing table keeps its definition.
- **Fix:** `start` resets `read_only` of the existing tables and sequences that it takes.
- **Test:** `TestMigrationMakesExistingObjectsWritable`.
- **Cost:** None.
