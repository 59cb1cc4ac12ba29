# New locks and checks conflicted without cause

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** `FOR KEY SHARE SKIP LOCKED` waited for an update of an included column. A REPEATABLE READ migration with `INSERT
  ... RETURNING` got 40001. DO NOTHING waited for a key that did not decide its outcome. `CREATE TABLE ... REFERENCES` in a block
  stopped the writers of the other children.
- **Cause:** Unique entries were locked in SHARE mode. The privilege of RETURNING counted as a read. All arbiters were checked.
  The parent was locked like any changed table.
- **Fix:** A statement that can restart locks the entries in KEY SHARE mode. An access says whether it concerns only inserted
  rows. The plan names the first arbiter with a conflict. A table that only gains a reference is locked before the first query
  that reads it.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a migration without a copy ignores writes", "a new child locks
  its parent only for a read". `testdata/locks.txt`: "DO NOTHING waits only for the key that decides its outcome", "KEY SHARE with
  SKIP LOCKED does not wait for an included column".
- **Cost:** One more output column with several arbiters. A migration that reads the parent still stops the writers of its other
  children.
- **Rejected:** Never locking the parent would lose a write in a migration that copies a column into the new child and then drops
  it. Letting KEY SHARE pass a fence needs a change of the commit command. A statement with IF NOT EXISTS that changes nothing
  keeps its lock, as in PostgreSQL, because later statements may rely on it.
