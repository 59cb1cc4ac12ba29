# A row lock made a rewrite truncate the subscriber

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** `SELECT ... FOR UPDATE` and then `ALTER ... TYPE` arrived as a `TRUNCATE` and inserts, which removed the subscriber's own rows and columns.
- **Cause:** A locked table counted as written, and the writes of a rewritten table could not be told from its copied rows.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), so a rewrite is never sent.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
