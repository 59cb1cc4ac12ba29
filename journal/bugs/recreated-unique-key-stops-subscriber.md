# A recreated unique key stopped the subscriber

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** Values that were renumbered between the drop and the creation of a unique key gave the subscriber 23505.
- **Cause:** The order of updates came from the entries of the index, and a new index has no former ones.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), which are sent in the order of the statements.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
