# A NOT VALID foreign key deadlocked with a writer if its block then locked the parent

- **Found by:** An independent tester of the fixes to locks (a model), with random schedules of three sessions. It is a regression of [a fix](unvalidated-foreign-key-deadlocks-with-writer.md); release 0.4 passes the script.
- **Symptom:** A block adds the key. Another transaction locks or references a parent row, and waits to write the parent. It gets 40P01 if the block runs `LOCK TABLE` of the parent in `SHARE` mode and commits, and none in PostgreSQL.
  So does a waiting writer that the commit needs, if it goes on to wait for a row or another table that the block has locked meanwhile.
- **Cause:** The commit waits for the writer's `ROW SHARE` lock, as in [another bug](unvalidated-foreign-key-deadlocks-with-writer-of-two-children.md). The writer may pass only the lock that the key has taken. In 0.4 it did not wait for that one, and so could end before the block's later locks.
- **Fix:** That of the other bug: a commit whose wait is part of a deadlock accepts the `ROW SHARE` users of the parent's previous version.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a new reference passes a deadlocked row lock", which fails without the fix.
- **Cost:** As there. Before `admin upgrade` the deadlock remains.
