# A table lock outlasted ROLLBACK TO

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After a migration had rolled back an ALTER TABLE to a savepoint, older transactions that wrote the table got 40001
  until the migration ended.
- **Cause:** The rollback released the lock and left the write fence. A crashed gateway's fence stayed likewise.
- **Fix:** ROLLBACK TO, and an error in a savepoint, remove the later fences before the locks. A writer that gets the shared lock
  and still sees the fence removes it.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "ROLLBACK TO removes a table's write fence".
- **Cost:** One commit in such a rollback, and one snapshot after a wait for a table lock. Not timed.
