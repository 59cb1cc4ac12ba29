# Unpublished deletions emptied the subscriber

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** Deletions or a `TRUNCATE` that ran while `publish` omitted them were sent, if their transaction restored it.
- **Cause:** All writes were decoded with the publications of the commit.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), and each is decoded with the table and publications of its statement.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
