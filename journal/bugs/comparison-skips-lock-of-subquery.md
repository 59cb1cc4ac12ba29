# A comparison skipped the lock of its subquery

- **Found by:** An independent tester of recent planner and sequence fixes (a model).
- **Symptom:** `WHERE (SELECT balance ... FOR UPDATE) >= 50` neither waited for nor locked a row whose committed value failed the test.
- **Cause:** A fix let conditions move into a locking subquery in FROM, and scalar and IN subqueries are planned as such subqueries.
- **Fix:** A scalar, IN or ALL subquery that locks rows gets `OFFSET 0`, which no condition passes.
- **Test:** `TestSubqueryLocksTheRowsThatItSelects` in `sql/session`.
- **Cost:** No outer condition narrows the rows that such a subquery locks. Not timed.
