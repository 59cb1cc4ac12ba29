# A portal returned rows without their locks after ROLLBACK TO

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A `SELECT ... FOR UPDATE` that a pipeline had bound before a savepoint, and first executed after it, went on returning rows
  after `ROLLBACK TO` had released their locks.
- **Cause:** A portal takes all its locks when it starts, and `ROLLBACK TO` closes only the portals that were bound after the savepoint.
- **Fix:** `SAVEPOINT` first starts the bound queries that lock rows, as a Sync does.
- **Test:** `TestSessions/ROLLBACK TO keeps the locks of a bound portal` in `sql/session`.
- **Cost:** None.
