# ON CONFLICT DO NOTHING ignored a concurrent deletion

- **Found by:** A review of the documented differences (a model).
- **Symptom:** A row was skipped although its conflicting row was being deleted. PostgreSQL waits, and inserts it.
- **Cause:** The action was chosen from the snapshot alone.
- **Fix:** The keys of skipped rows go to their groups in a prepare that adds no intent. It waits for a deletion, and a committed
  one restarts the statement.
- **Test:** `sql/transaction/testdata/locks.txt`: "DO NOTHING waits for a deletion, but not for a lock".
- **Cost:** A new field, used from cluster version 3 on. A statement that skips rows adds a round of its groups' logs, where it
  only read before.
  One client that only skips a row ran 1,858, 1,863 and 2,038 statements/s before, and 351, 379 and 370 after, in alternating runs of 2 s on
  a shared machine.
- **Rejected:** A KEY SHARE lock needs no new field, but waits for FOR UPDATE and blocks later deletions, which PostgreSQL does
  not.
