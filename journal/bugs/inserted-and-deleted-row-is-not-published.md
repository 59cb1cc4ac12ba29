# A row that one transaction inserted and deleted was not published

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** An outbox that deletes its rows at once lost every message.
- **Cause:** Only the net effect on each row was sent.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), which are sent in the order of the statements.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
