# An integer RANGE frame exceeded the budget

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 53200 for a partition of 150,000 rows, which had fitted before.
- **Cause:** A fix of overflow buffered each key and bound as a numeric value.
- **Fix:** Rows hold the key and the offset as bigint. A bound that overflows saturates, and the search then treats the saturated key as before the bound.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** None.
