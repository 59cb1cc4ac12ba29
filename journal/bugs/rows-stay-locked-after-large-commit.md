# Rows stayed locked for seconds after a large commit

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** After the commit of 1.5 million rows, an `UPDATE` of one got 55P03 from `lock_timeout`, and `FOR UPDATE NOWAIT` waited for
  seconds, if another transaction had spilled in the same index.
- **Cause:** Such a transaction, or one with spilled locks, is resolved in log order, which could not resolve an awaited key ahead of the
  others. `NOWAIT` waited for the whole resolution in either order.
- **Fix:** From cluster version 5 on, an awaited key's writes and locks are resolved early in log order too. The remaining steps skip the
  writes whose intents are gone. `NOWAIT` and `SKIP LOCKED` ask for one key at a time. Treating committed intents as released would make every decision about a
  key read them.
- **Test:** `TestAwaitedKeyIsResolvedAheadOfTheLogOrder` in `store/intents`.
- **Cost:** After the first awaited key, a resolution in log order looks up each write (not timed).
