# A running transaction was aborted as abandoned without a fault

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** Another session got the row lock of a running `READ COMMITTED` transaction, whose `COMMIT` then gave 40001.
- **Cause:** A first write of one row begins at the gateway's latest view, which was pinned only after planning. A heartbeat in between
  reported a later oldest snapshot, and meta takes an older transaction for abandoned.
- **Fix:** The view is pinned before it is taken.
- **Test:** `TestDeferredWrites/TentativeSnapshotIsPinnedBeforeTheTransactionBegins` in `kv/transaction`.
- **Cost:** Every query that begins at the latest view pins that timestamp instead of its confirmed one.
