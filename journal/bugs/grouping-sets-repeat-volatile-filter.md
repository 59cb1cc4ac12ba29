# Grouping sets repeated a volatile FILTER

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** A sampled total was not the sum of its groups.
- **Cause:** Only volatile keys and unfiltered arguments were computed before the join with the sets.
- **Fix:** A volatile query computes all filters, arguments and their subqueries before it.
- **Test:** `guards.sql` in `testing/differential`.
- **Cost:** Not timed.
