# Repeated updates of a row in one transaction were ten times slower than in 0.4

- **Found by:** An independent tester of recent fixes (a model), as a lead.
- **Symptom:** On a loaded machine, 2,500 updates of one row in a transaction took 5.1 to 6.1 s, and 0.4 to 0.7 s in release 0.4, with or without a publication.
- **Cause:** No work was quadratic. Since the fix of [a read after a lost lock](aborted-transaction-reads-part-of-a-commit.md), each update prepared the previous one and asked meta.
- **Fix:** A single-row `UPDATE` without `RETURNING` reads the deferred write without that proof, since its success tells the client no value, and the commit checks the lock. If it
  changes no row or fails on a value, it runs again with the proof.
- **Test:** `TestDeferredWrites/UpdateWithoutResultPreparesNothing`, `TestUpdateRevealsNoRowWhoseLockIsLost`.
- **Cost:** Such a second attempt. A query or `RETURNING` of the transaction's own row still takes the prepare.
