# ROLLBACK TO kept part of a large write after a lost reply

- **Found by:** An independent tester of locks (a model).
- **Symptom:** A store was killed during the `ROLLBACK TO` of a spilled `UPDATE`. That and the `COMMIT` succeeded, and about half of the
  150,000 rows kept the update.
- **Cause:** A large undo takes steps, each from the prepare that the previous reply names. A step that was repeated after a lost reply
  found that prepare gone, and reported the end.
- **Fix:** The undo is complete only when a step that starts at the transaction's last remaining prepare says so. The gateway decides, so it
  holds with stores of any release.
- **Test:** `TestTransactions/RepeatedUndoStep` in `kv/transaction`.
- **Cost:** One more log entry for each group in which an undo takes several steps.
