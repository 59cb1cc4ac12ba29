# An upsert checked a row that it had not locked

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** `DO UPDATE` and a `FOR UPDATE` subquery failed a CHECK with a value that the lock's holder had already changed.
- **Cause:** Locks are buffered, and the new row was checked before they were taken.
- **Fix:** A statement with row locks or ON CONFLICT takes its buffered locks before it reports an error of class 22 or 23. A
  conflict restarts it instead.
- **Test:** `sql/transaction/testdata/locks.txt`: "an upsert checks its row after the lock".
- **Cost:** One prepare before such an error. An error in the SET expression of an upsert needed [another
  fix](upsert-expression-fails-on-unlocked-row.md).
