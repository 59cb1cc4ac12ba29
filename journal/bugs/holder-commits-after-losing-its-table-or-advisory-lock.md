# A transaction without writes committed after losing its table or advisory lock

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** After a pause of its gateway, the holder of `LOCK TABLE ... IN SHARE MODE` read another transaction's writes, and its
  `COMMIT` succeeded. The holder of an advisory lock ran queries without an error while another session held that lock.
- **Cause:** Only a commit record carried the preconditions of these locks, and a transaction that has prepared nothing has none.
- **Fix:** Such a transaction has meta's leader check the same preconditions in a confirmed read. A commit record would cost a log entry,
  and a standby refuses it.
  `pg_advisory_unlock_all()` after another query of the transaction checks too, since it leaves nothing for the commit to check.
- **Test:** `TestTransactionWithoutWritesDoesNotCommitAfterLosingATableLock` and `TestLostAdvisoryLocksFailSchemaChangesAndImports` in
  `sql/transaction`.
- **Cost:** One call to meta at the end of each transaction without writes whose session holds an advisory lock or one of `LOCK TABLE` (not
  timed). A leader of release 0.4 does not check.
