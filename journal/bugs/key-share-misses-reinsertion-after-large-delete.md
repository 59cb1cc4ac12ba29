# FOR KEY SHARE missed a deletion that a large transaction had inserted again

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** At `REPEATABLE READ`, `FOR KEY SHARE` returned a row that another transaction had deleted since the snapshot, if that
  deletion had spilled and the key was then inserted again.
- **Cause:** A deferred insert is prepared as `PutNew`, for which a store does not look up the transaction's own spilled writes. So its
  version looked like an update.
- **Fix:** A deferred insert stays an `Insert` if the transaction may have an intent on its key. The gateway decides, so replicas apply the
  same commands as before.
- **Test:** `TestKeyShareSeesReinsertionAfterSpilledDeletion` in `sql/transaction`.
- **Cost:** Such an insert costs its store one lookup at the commit (not timed).
