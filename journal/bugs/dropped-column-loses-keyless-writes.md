# A dropped column lost the updates of a keyless table

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** With `REPLICA IDENTITY FULL`, a subscriber skipped the updates that preceded `DROP COLUMN`, or the renaming of an enum's label, in their transaction.
- **Cause:** The old rows were decoded with the columns and labels of the commit.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), and each is decoded with the table and publications of its statement.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
