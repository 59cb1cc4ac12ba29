# A canceled statement kept its locks after ROLLBACK TO

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** The keys of an `INSERT` that `statement_timeout` had canceled stayed locked after `ROLLBACK TO`, and a deadlock through them
  was never detected.
- **Cause:** The undo overtook the large lock request, and the lock table ignored an undo of a transaction that it did not know. Meta
  ignores holders whose sequences are reported as undone.
- **Fix:** An undo leaves a fence for any transaction, which stays until its decision.
- **Test:** `TestUndoFencesARequestThatItHasOvertaken` in `store/locktable`.
- **Cost:** One small entry in the leader's memory for each transaction with an undo.
