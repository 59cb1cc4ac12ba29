# A subquery that read a key of grouping sets was refused

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 0A000 for a subquery before IN that reads a key of ROLLUP or CUBE, which had been accepted before.
- **Cause:** A fix extended the test for such subqueries to the operand of IN. They read the key's own slot, which is never NULL.
- **Fix:** The subquery reads the copy of the key that is NULL outside its set.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
- **Later:** [Set-returning functions and shared WITH queries](function-of-grouping-set-key-is-refused.md).
