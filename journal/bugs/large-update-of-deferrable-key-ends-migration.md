# A large update of a deferrable key ended a migration

- **Found by:** An independent tester of migration (a model).
- **Symptom:** `UPDATE ... SET position = position + 1` of 80,000 rows stopped `start` with 23505.
- **Cause:** A transaction was divided at 16 MiB, and at a `TRUNCATE`. A deferrable key need not hold there.
- **Fix:** The changed rows of such a table wait in a [staging table](migration-buffers-transaction-with-deferrable-key.md) until the transaction ends.
- **Rejected:** Adding the key at the cutover: its index would be built in the pause, and a primary key would rewrite the table.
- **Test:** `TestTransactionIsNotDividedWithinDeferrableKey`.
- **Cost:** Those rows are written twice.
