# A materialized view kept the columns from before a migration

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** `CREATE MATERIALIZED VIEW` waited for a migration, and then had the old columns and rows with the new query. Later refreshes
  stored values under the wrong column or type. After a swap of its source by a rename, it had the old table's rows.
- **Cause:** The session planned and opened the query once, before the lock. Only the schema statement started again.
- **Fix:** Each attempt of the schema statement plans the query, and starts again if its locks bring another catalog. The query opens
  afterwards. `REFRESH` refuses a view whose query gives other types than its columns have, with 42804.
- **Test:** `TestMaterializedViewIsCreatedAfterItsLockWait`.
- **Cost:** One more attempt if any schema change commits while the statement takes its locks.
