# A column that was added after a deletion broke the slot

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** After a deletion from a `FULL` table with only key columns, and `ADD COLUMN`, each read of the slot gave 55000.
- **Cause:** The table of the commit needed an old row, which the writer's did not.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), and each is decoded with the table and publications of its statement.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
