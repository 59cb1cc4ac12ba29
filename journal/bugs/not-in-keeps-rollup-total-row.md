# NOT IN kept the total row of ROLLUP

- **Found by:** An independent tester of recent planner and sequence fixes (a model).
- **Symptom:** IN, NOT IN and ALL with a subquery gave true or false for a NOT NULL key outside its grouping set.
- **Cause:** The binder omitted the NULL case before the key was replaced by its nullable copy.
- **Fix:** In a query with grouping sets, every column of FROM counts as nullable.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** NOT IN in such a query, also in WHERE, has the extra test for NULL. Not timed.
