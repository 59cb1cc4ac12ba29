# A sum of products lost its early grouping

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 53200 for `sum(price * quantity)` over a LEFT JOIN without an index.
- **Cause:** A fix of false errors disabled grouping before the join for any argument that can fail.
- **Fix:** The first phase records a data exception in its group, and the second raises it if the join keeps that group.
- **Test:** `TestAggregateThatCanFailMayPrecedeItsLeftJoin`, and `guards.sql` in `testing/differential`.
- **Cost:** Such an argument is evaluated twice, on the gateway. Not timed.
- **Inner joins:** A LIMIT can keep a group from the join, so a group with an error looks up its row at once
  (`TestAggregateThatCanFailMayPrecedeItsInnerJoin`). The top 5 of 100,000 wide products then took 0.48, 0.48 and 0.44 s on a shared machine.
- **Remains:** A FILTER or HAVING that can fail still makes the join come first.
