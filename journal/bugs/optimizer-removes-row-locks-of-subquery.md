# The optimizer removed the locks of a subquery

- **Found by:** An independent tester of queries (a model).
- **Symptom:** An unread left-joined FOR UPDATE locked nothing, and an EXISTS with ORDER BY and LIMIT locked another row.
- **Cause:** Unread steps were dropped, and EXISTS lost its order, without a test for side effects.
- **Fix:** A volatile or locking left join, and such a correlated subquery, always run. An EXISTS that locks keeps its clauses.
- **Test:** `TestSubqueryLocksTheRowsThatItSelects` in `sql/session`.
- **Cost:** Those steps run. Not timed.
