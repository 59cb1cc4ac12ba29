# A statement failed after it had waited for a migration

- **Found by:** An independent tester of clients (a model).
- **Symptom:** An unnamed `INSERT ... RETURNING *` waited for a migration that added a column, and then got 0A000.
- **Cause:** It was described before the wait, which came only with its execution.
- **Fix:** Parse waits for the table's lock, as in PostgreSQL, and then plans under the new catalog.
- **Test:** `TestLockWaits` in `sql/transaction`: "a statement is described after a migration".
- **Cost:** None. A change that commits between Parse and Execute still gives 0A000.
