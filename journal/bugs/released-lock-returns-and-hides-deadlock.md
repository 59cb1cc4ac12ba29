# A released lock returned after an election

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A leader that was cut off acknowledged `ROLLBACK TO`. Its successor restored the logged lock, and a deadlock through that was
  never detected.
- **Cause:** An undo without intents was answered from memory, while the transaction's new record was only proposed.
- **Fix:** If the locks are logged, or the table has granted none, the answer waits until that record is applied in the table's term.
  Logging the undo command instead would advance the transaction's last entry in the group without the gateway's knowledge.
- **Test:** `TestUndoOfALoggedLockIsAcknowledgedOnceItIsLogged` in `store/locktable`.
- **Cost:** A `ROLLBACK TO` or a restart takes one round of replication if the transaction's locks in the group are older than 100 to 200 ms
  (not timed).
