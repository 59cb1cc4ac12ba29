# A change of a sequence deadlocked with a migration of its table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ALTER TABLE ... RESTART` waited for another migration of the table, whose next `INSERT` got 40P01.
- **Cause:** The statement took the sequence's lock before it waited for that of the table.
- **Fix:** `ALTER TABLE` locks the table first, and `ALTER SEQUENCE` first waits for the lock of the table that stores the sequence.
- **Test:** `TestSequenceChangeWaitsForMigrationOfItsTable`.
- **Cost:** None.
