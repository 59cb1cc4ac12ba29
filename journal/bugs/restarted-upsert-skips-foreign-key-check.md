# A restarted upsert skipped its foreign key check

- **Found by:** An independent tester of writes (a model).
- **Symptom:** An autocommit upsert into a table that refers to itself committed a reference to a row that only its discarded
  attempt had inserted.
- **Cause:** The queue of checks remembers inserted parents, and a restart did not restore it.
- **Fix:** `RestartStatement` restores the queue as of the statement's start.
- **Test:** `sql/transaction/testdata/foreign_keys.txt`: "a restarted upsert forgets the parent that its first attempt inserted".
- **Cost:** None.
