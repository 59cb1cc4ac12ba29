# SKIP LOCKED returned too few rows although one was free

- **Found by:** A review of the documented differences (a model).
- **Symptom:** A quick statement skipped a row whose update had committed between its snapshot and its lock call, and so could report an
  empty queue. With one job that was updated 8 ms into a query of 0.16 s, 40 of 40 runs returned nothing, and none after the fix.
- **Cause:** A row with a newer version counts as locked, since a restart in a busy queue meets the next such row.
- **Fix:** If the statement then runs out of rows, it restarts, and its next attempt locks changed rows instead of skipping them. A
  statement that reaches its limit keeps its result: each skipped row was held while it ran, so PostgreSQL could have skipped it too. The
  bound of two restarts stays, since the workers of a slow queue would otherwise restart for as long as any other commits.
- **Test:** `TestDeferredWrites/ShortResultOmitsNoFreeKey` in `kv/transaction`.
- **Cost:** A worker that finds a queue empty just after another has claimed its last job runs its statement again (not timed).
