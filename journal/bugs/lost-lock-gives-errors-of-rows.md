# A transaction that had lost a lock got errors of rows instead of 40001

- **Found by:** A lead of an independent tester (a model), reproduced by the developer of this fix (a model).
- **Symptom:** A block locked a row, and lost the lock in a pause of its gateway. Another changed the row. The block's next statement gave 23514 or 22012, which a client does not retry.
- **Cause:** Only a duplicate key and an update of a single own row checked the locks before they failed.
- **Fix:** Any data or constraint error of a later statement first prepares the deferred locks, which checks their grants, and asks meta whether the transaction is pending.
- **Test:** `TestLostLockOutranksTheErrorOfARow` in `sql/transaction`, which failed without the fix.
- **Cost:** In a transaction that has written or locked a row, such an error takes a call to meta and at most one replicated prepare (not timed).
- **Limit:** An error after a query's first row is reported as it is, like the rows before it.
