# A migration buffers a whole transaction of a table with a deferrable key

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** `migrate start` used 1,862 MB for a transaction of 400 MB, and 218 MB with an immediate key (one run each).
- **Cause:** The key is immediate in Ordex, so the table's changes [wait for the transaction's last batch](large-update-of-deferrable-key-ends-migration.md).
- **Fix:** Once a transaction is divided, the rows that it changes move into a staging table without constraints, and return before the same commit. The script's
  transaction now takes 213 MB (one run).
- **Rejected:** Adding the key at the cutover would build its index in the pause.
- **Test:** `TestDividedTransactionStagesRowsWithDeferrableKey` and `TestTransactionIsNotDividedWithinDeferrableKey`.
- **Cost:** Such a transaction writes its rows twice.
