# A concurrent CREATE MATERIALIZED VIEW IF NOT EXISTS panicked

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** The second of two transactions waited for the first, and then lost its connection.
- **Cause:** Its second attempt skipped the view, but left the table ID of the first attempt for the load.
- **Fix:** Each attempt clears the ID.
- **Test:** `TestMaterializedViewIsCreatedAfterItsLockWait`.
- **Cost:** None.
