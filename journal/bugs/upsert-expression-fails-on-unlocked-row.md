# An expression of an upsert failed on a row that it had not locked

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** `DO UPDATE SET average = 10 / count` gave 22012 for a count that an open transaction had changed.
- **Cause:** The expression failed inside the plan, before the row's lock was buffered.
- **Fix:** The error of an expression in SET or WHERE carries the key of the conflicting row. The statement locks it, and restarts
  if it has changed.
- **Test:** `sql/transaction/testdata/locks.txt`: "an upsert evaluates its expressions after the lock".
- **Cost:** One more node in each such expression. An error inside a subquery is evaluated in another step of the plan, and still
  precedes the lock.
