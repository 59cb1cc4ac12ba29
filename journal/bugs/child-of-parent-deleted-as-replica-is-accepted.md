# A child of a parent that was deleted as a replica was accepted

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A transaction inserted a parent, deleted it under `session_replication_role = replica`, returned to `origin`, and could
  insert a child of it.
- **Cause:** The check is skipped for the parents that the transaction has inserted. Writes in the replica role are not observed, so that
  list kept the key.
- **Fix:** Such a write empties the list.
- **Test:** The last transaction of `sql/mutation/testdata/replication_role.sql`.
- **Cost:** None.
