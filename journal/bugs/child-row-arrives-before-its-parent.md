# A child row arrived before its parent

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** A subscriber that enforced foreign keys stopped at a table that refers to itself, and after a rewrite that followed a dropped key. With `ON DELETE CASCADE` it lost children that had moved to another parent.
- **Cause:** Changes were ordered by table and primary key, with all deletions first.
- **Fix:** Writers log [events](../decisions/logical-replication-events.md), which are sent in the order of the statements.
- **Test:** `TestTransactionsArriveAsFromPostgreSQL`
- **Cost:** That of the events. It needs cluster version 5.
