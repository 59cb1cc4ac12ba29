# A published staging table ends the migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** If Ordex had a publication of all tables, a large transaction with a deferrable key stopped `start` with 55000.
- **Cause:** The [staging table](migration-buffers-transaction-with-deferrable-key.md) had no replica identity.
- **Fix:** It gets `REPLICA IDENTITY FULL`.
- **Test:** `TestStagingTableMayBePublished`.
- **Cost:** None.
