# A commit could fail with the lock timeout of an earlier write

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** The commit of deferred writes gave 55P03 although no open transaction held their keys. It was reproduced in a test of the
  key-value layer.
- **Cause:** Their flush used the `lock_timeout` of the last write. It waits if the leader of an index entry has not learned of the commit
  of the row's previous writer.
- **Fix:** That flush has no lock timeout. `statement_timeout` still ends it.
- **Test:** `TestDeferredWrites/CommitHasNoLockTimeout` in `kv/transaction`.
- **Cost:** None.
