# A slot returned consumed changes again

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** In a `DO` block or one query, each call of `pg_logical_slot_get_binary_changes` returned the same changes.
- **Cause:** A read began at the stored cursor, which advances only when the client's statement ends.
- **Fix:** It begins after the statement's earlier reads and advances. A restart of the statement undoes those.
- **Test:** `publisher/testdata/slot_calls.sql`, and `TestRestartedStatementReadsSlotAgain` for the restart
- **Cost:** None.
