# A transaction that had lost a lock got 23505 instead of 40001

- **Found by:** An independent tester of the fixes to locks (a model), in one run of a history checker. 0.4 has it too.
- **Symptom:** A transaction took a number from a counter row, and lost that lock with its store. Another took the same number and committed. The first one's insert
  then failed with 23505, which clients do not retry.
- **Cause:** Only the group of the duplicate checked the transaction's grant. The locks in other groups were [confirmed](aborted-transaction-reads-part-of-a-commit.md)
  only for a duplicate of the transaction's own write.
- **Fix:** Each duplicate that a leader reports confirms the locks of the deferred writes first.
- **Test:** `TestDeferredWrites/LostLockOutranksADuplicateInAnotherGroup` in `kv/transaction`.
- **Cost:** A 23505 after deferred writes takes a replicated prepare and a call to meta. On one busy machine that was below the noise: 2.0 to 2.5 ms against 2.3 to 3.8, in three runs each.
- **Limit:** Until its 40001, such a transaction at `READ COMMITTED` still reads later commits, and can get other errors from their values.
