# DO NOTHING restarted while rows were being deleted

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** An INSERT of 1,000 rows ran until its timeout beside a worker that deleted one of them every 20 ms.
- **Cause:** The check for deletions took no lock, so a restart protected no key.
- **Fix:** From its third attempt on, the statement takes KEY SHARE locks on the keys that it skips.
- **Test:** `TestLockWaits` in `sql/transaction`: "DO NOTHING ends although rows keep being deleted".
- **Cost:** Such a statement waits for FOR UPDATE, and blocks the deletion of those rows until its transaction ends.
- **Rejected:** Giving up the check after two restarts would skip a row whose deletion PostgreSQL waits for.
