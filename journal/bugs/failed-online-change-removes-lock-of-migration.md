# A failed online change fails a migration

- **Found by:** An independent tester of the table lock fixes (a model).
- **Symptom:** An ADD CHECK or CREATE INDEX that times out behind a migration makes it fail with 40001.
- **Cause:** Its undo, and the periodic cleanup, stored a new version of the locked table.
- **Fix:** Both leave a locked table alone. The statement returns its error at once, and the undo goes on in the background. A deferred constraint is marked as abandoned, so that a repeated statement removes it and does not find its name taken.
- **Test:** `TestFailedOnlineChangeKeepsLockOfMigration`.
- **Cost:** The unfinished constraint or index is enforced until about 50 ms after the migration ends.
