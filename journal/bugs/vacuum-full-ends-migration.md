# VACUUM FULL ended a migration

- **Found by:** An independent tester of migration (a model).
- **Symptom:** After an earlier `ADD COLUMN` with a default, it was taken for `ALTER COLUMN TYPE`.
- **Cause:** Both give the table a new file and the column's catalog row a new version.
- **Fix:** `start` stops only if a sample of the rows was written by the transaction that changed the column. Otherwise `cutover` compares the table's rows.
- **Test:** `TestMaintenanceIsToldFromRewriteOfValues`.
- **Cost:** That comparison lengthens the pause.
