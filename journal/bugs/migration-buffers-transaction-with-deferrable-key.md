# A migration buffers a whole transaction of a table with a deferrable key

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** `migrate start` used 1,862 MB for a transaction of 400 MB, and 218 MB with an immediate key (one run each).
- **Cause:** The key is immediate in Ordex, so the table's changes [wait for the transaction's last batch](large-update-of-deferrable-key-ends-migration.md).
- **Open:** Adding the key at the cutover was rejected, since its index would be built in the pause.
- **Left to try:** A staging table.
- **Test:** `migration_buffers_transaction_with_deferrable_key.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
