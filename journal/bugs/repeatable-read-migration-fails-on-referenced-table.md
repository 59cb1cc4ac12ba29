# A REPEATABLE READ migration failed on the table that it referenced

- **Found by:** An independent tester who reviewed the fixes of locks (a model).
- **Symptom:** A migration that began with `CREATE TABLE ... REFERENCES` and then read the parent got 40001 at COMMIT if the parent
  was written in between. So did `ADD FOREIGN KEY ... NOT VALID` followed by `VALIDATE CONSTRAINT`.
- **Cause:** Since the fix in `bug-new-lock-conflicts-without-cause.md`, the parent was locked only before its first read. By then the
  snapshot was fixed, and could not move past the lock.
- **Fix:** The statement that fixes the snapshot locks the parent at once.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "the first statement locks a new child's parent".
- **Cost:** Such a migration stops the writers of the parent and of its other children, even if it never reads the parent.
  READ COMMITTED is unchanged.
