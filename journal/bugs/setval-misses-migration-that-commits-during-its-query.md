# setval missed a migration that committed during its query

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `setval(sequence, (SELECT max(id) ...))` began beside an open migration, and assigned the maximum from before its inserts.
- **Cause:** The query [ran again](waiting-setval-assigns-stale-maximum.md) only after a wait, and the lock had ended before the call.
- **Fix:** It also runs again if another transaction had locked the sequence or its table at the query's snapshot, and the sequence's catalog entry has changed since.
- **Test:** `TestSetvalReadsAgainAfterMigrationEndsDuringItsQuery`.
- **Cost:** 40001 where the query cannot run again, as after a wait.
- **As in PostgreSQL:** Like a plain concurrent insert, a migration that begins after the query's snapshot and ends before the call is not noticed.
