# A publication change dropped the earlier writes of its transaction

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** An `UPDATE` before `ALTER PUBLICATION ... DROP TABLE`, or before a narrower `WHERE`, never reached the subscriber.
- **Cause:** All writes were decoded with the publications of the commit.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), and each is decoded with the table and publications of its statement.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
