# FOR KEY SHARE blocks an update of an included column

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** After the first statement of a REPEATABLE READ transaction, the lock blocks updates of a column that a unique index includes.
- **Cause:** A statement that cannot restart [locked unique entries in SHARE mode](new-lock-conflicts-without-cause.md), to detect a change of the key.
- **Fix:** It locks an entry with included columns in KEY SHARE mode. It then reads the entry at a new snapshot, and fails with
  40001 unless the entry still belongs to the same row.
- **Test:** `sql/transaction/testdata/locks.txt`: "KEY SHARE conflicts with a change of a key, but not of an included column".
- **Cost:** One snapshot and one read for such a statement, including the check of a foreign key, and the memory of the keys. Not timed.
  A key that has left its row and returned since the snapshot gives no 40001, as is already so for a primary key.
- **Rejected:** KEY SHARE alone misses a key that has moved to another row.
