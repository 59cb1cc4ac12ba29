# A rebuilt hash table changed the rows of a subquery

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** Under memory pressure, earlier and later rows of one result saw different rows of an uncorrelated LIMIT subquery.
- **Cause:** The table was dropped between two tasks, and another of its competing plans won the second build.
- **Fix:** A table that has been probed is dropped only if its build is repeatable. A repeated query that contains such a subquery
  has no competing plans.
- **Test:** `TestHashTableIsDroppedOnlyIfItMayBeRebuilt` and `TestOnlyARepeatableHashTableMayBeRebuilt`. The random queries do not
  reach it.
- **Cost:** Such a table holds its memory until the query ends. Not timed.
- **Rejected:** A test that discards between two result rows passes without the fix, since a task then has the table open.
