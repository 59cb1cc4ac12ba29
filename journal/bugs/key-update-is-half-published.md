# An update of a primary key was half published

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** With `publish = 'insert, update'`, the subscriber had both the old and the new row.
- **Cause:** The net effect on the old key was a deletion.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), which are sent in the order of the statements.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
