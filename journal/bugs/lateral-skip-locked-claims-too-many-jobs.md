# A LATERAL subquery with SKIP LOCKED claimed too many jobs

- **Found by:** An independent tester of writes (a model).
- **Symptom:** `LIMIT 1` claimed two jobs of one queue.
- **Cause:** The WITH query was merged into an IN subquery, and so ran for each target row.
- **Fix:** That of [the volatile subquery](volatile-subquery-is-reevaluated-after-join.md).
- **Test:** `TestSubqueryLocksTheRowsThatItSelects` in `sql/session` counts the executions: 2, and 199 before.
- **Cost:** None that was measured.
