# A sum of products lost its early grouping

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 53200 for `sum(price * quantity)` over a LEFT JOIN without an index.
- **Cause:** A fix of false errors disabled grouping before the join for any argument that can fail.
- **Fix:** The first phase records a data exception in its group, and the second raises it if the join keeps that group.
- **Test:** `TestAggregateThatCanFailMayPrecedeItsLeftJoin`, and `guards.sql` in `testing/differential`.
- **Cost:** Such an argument is evaluated twice, on the gateway. Not timed.
- **Remains:** An inner join still precedes such a grouping. A LIMIT could skip the group that holds the error.
