# An unpublished deletion broke the slot

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** With `publish = 'insert'`, a deletion and then a new replica identity made each read of the slot give 55000.
- **Cause:** The old row was decoded before the operation was tested.
- **Fix:** The decoder tests `publish` first.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** None.
