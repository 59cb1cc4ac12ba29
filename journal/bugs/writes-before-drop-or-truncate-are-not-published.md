# Writes before a drop or a truncation were not published

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** Writes before `DROP TABLE` or an unpublished `TRUNCATE` were lost. Writes before a swap of table names went to the other table.
- **Cause:** Index entries were decoded with the tables of the commit.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), and each is decoded with the table and publications of its statement.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
