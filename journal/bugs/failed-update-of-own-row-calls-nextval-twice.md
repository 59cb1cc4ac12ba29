# A failing update of a transaction's own row called nextval twice

- **Found by:** An independent reviewer of the fixes to locks (a model). No release had the bug.
- **Symptom:** After an earlier update of the row and another session's commit, `SET v = 10 + nextval('s')` failed a `CHECK` and advanced the sequence by 2. PostgreSQL advances it by 1.
- **Cause:** Such an update read the deferred write without a proof of its lock, and restarted with the proof before it reported an error.
- **Fix:** An update that calls a function with an effect on the session or the cluster takes the proof first. A `CHECK` cannot call `nextval`.
- **Test:** `TestFailedUpdateOfAnOwnRowCallsNextvalOnce` in `sql/transaction`, which failed without the fix.
- **Cost:** Such an update of a row that its transaction has written takes one replicated prepare, as with `RETURNING` (not timed).
