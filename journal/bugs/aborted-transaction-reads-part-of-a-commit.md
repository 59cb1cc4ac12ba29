# A transaction that had lost its locks read half of a later commit

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** At `READ COMMITTED`, a transaction whose gateway had been paused read its own version of one account, and another
  transaction's later version of a second. It also got 23505 for a row that it had written and another had deleted since.
- **Cause:** A deferred write answered point reads and duplicate checks in the gateway, without a proof that its lock still existed.
- **Fix:** It answers a read only at the snapshot of the transaction's first deferred write, which no later holder's commit can be in.
  Otherwise the writes are prepared, which checks their grants, and the read confirms with meta that the transaction is pending. Asking meta
  alone would miss the locks that a store's crash loses.
- **Test:** `TestDeferredWrites/WriteWithoutItsLockGivesNoAnswer` in `kv/transaction`.
- **Cost:** At `READ COMMITTED`, a statement that reads or updates a row that its transaction has written takes a replicated prepare, a read
  and a call to meta, as a scan of that row does (not timed).
