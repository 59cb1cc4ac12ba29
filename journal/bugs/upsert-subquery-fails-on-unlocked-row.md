# An upsert's subquery failed on a row that it had not locked

- **Found by:** An independent tester who reviewed the fixes of locks (a model).
- **Symptom:** A subquery of SET or WHERE, or RETURNING, gave 22012 for a value that an open transaction had changed.
- **Cause:** Those errors carried no key to lock.
- **Fix:** Their guard passes the row's key to the execution, which keeps it until the row is applied. After an error the
  statement locks the kept keys, and restarts if a row has changed.
- **Test:** `sql/transaction/testdata/locks.txt`: "an upsert evaluates its subqueries and RETURNING after the lock".
- **Cost:** One map entry for each row in the plan, only in such statements. Not timed.
