# An aborted transaction read without its own writes

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After a change of meta's leader, a transaction that a move had aborted returned the rows from before its writes,
  with no error.
- **Cause:** Each read of own writes is validated by asking whether the transaction is still pending. Any member that had applied
  the newest timestamp could answer, but an abort has no timestamp.
- **Fix:** From cluster version 3 on, the gateway asks the leader, which first confirms its leadership.
- **Test:** `TestReadsOfOwnWritesAreValidatedByTheLeader` in `kv/transaction`. It shows that no other member is asked, and does
  not build a lagging one.
- **Cost:** A new method. Each such read adds a round of heartbeats in meta, at the same time as its snapshot call (not timed). A
  cluster below version 3 keeps the bug.
- **Rejected:** A poll with `MethodAbort` needs no new method, but a deposed leader answers it, and it aborts the caller's own
  transaction after a short pause of its gateway.
