# Updates that ended with their own unique values were split

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** Rows that were renumbered through negative values arrived as deletions and inserts, which cleared the subscriber's own columns.
- **Cause:** An index entry that was deleted and inserted counted as taken from another row.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), which are sent in the order of the statements.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
