# A restart inside a DO loop released an advisory lock

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A loop over `SELECT ... WHERE pg_try_advisory_lock(id)` lost the lock of a row when the update in its body restarted.
- **Cause:** A restart resets the counts of advisory locks to those after the last statement. The loop's query takes its locks between
  statements.
- **Fix:** The counts are also settled when a statement starts, and after it has started the portals that were bound before it.
- **Test:** `a restart inside DO keeps the locks ...` in `sql/transaction/testdata/advisory_locks.txt`.
- **Cost:** None.
