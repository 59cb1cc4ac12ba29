# A failed online change fails a migration

- **Found by:** An independent tester of the table lock fixes (a model).
- **Symptom:** An ADD CHECK or CREATE INDEX that times out behind a migration makes it fail with 40001.
- **Open:** Its undo does not wait for the lock. Deferring the undo would cause other false errors.
- **Test:** `failed_online_change_removes_lock_of_migration.py` in testing/knownbugs, an expected failure.
