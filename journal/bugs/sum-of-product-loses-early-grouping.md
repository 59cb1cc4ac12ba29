# A sum of products lost its early grouping

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** 53200 for `sum(price * quantity)` over a LEFT JOIN without an index.
- **Cause:** A fix of false errors disabled grouping before the join for any argument that can fail.
- **Fix:** The first phase records a data exception in its group, and the second raises it if the join keeps that group.
- **Test:** `TestAggregateThatCanFailMayPrecedeItsLeftJoin`, and `guards.sql` in `testing/differential`.
- **Cost:** Such an argument is evaluated twice, on the gateway. Not timed.
- **Inner joins:** A LIMIT can keep a group from the join, so a group with an error looks up its row at once
  (`TestAggregateThatCanFailMayPrecedeItsInnerJoin`). The top 5 of 100,000 wide products then took 0.48, 0.48 and 0.44 s on a shared machine.
- **FILTER and HAVING:** One that could fail still made the join come first, which gave 53200 where d01c3c0 answered. The error of a FILTER is now recorded like that of an argument, and
  that of HAVING is raised only for a group with a row in the join (`TestFilterThatCanFailMayPrecedeItsLeftJoin`, `TestFilterAndHavingThatCanFailAllowGroupingBeforeInnerJoin`).
  That costs one more aggregate for each such FILTER, and a second evaluation of HAVING. Not timed. A HAVING that can fail and also reads a column of the joined table still follows the join, as in d01c3c0, and gives 53200 if that does not fit.
  The first attempt evaluated HAVING after the join, but that plan was estimated to cost more than the one that does not fit.
  The second let HAVING drop a group before its error was raised, so the check and HAVING are now one CASE.
