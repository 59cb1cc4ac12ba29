# A recursion that waits for the clock in a subquery never ends

- **Found by:** An independent tester of [the fix for conditions on the clock](volatile-condition-makes-a-join-quadratic.md) (a model). Release 0.4 has it too.
- **Symptom:** A recursive query that continues while a correlated subquery finds a row with `clock_timestamp() < deadline` runs until it fails with 53200 or reaches `statement_timeout`. In PostgreSQL it ends at the deadline.
- **Cause:** Iterations with equal outer values share one evaluation of the subquery. A subquery that becomes a join can also read its source only once.
- **Fix:** In a recursive term, a correlated shared query, such as that of `NOT IN`, `ALL` or `WITH`, is evaluated in each execution. Of six forms that ended only in PostgreSQL, four now end.
- **Open:** An uncorrelated source that becomes part of a join, as after `IN` or in the `FROM` of an `EXISTS`, is still read once. Evaluating such a source for each outer row had made joins quadratic.
  With `IN`, PostgreSQL ends only if its plan does not hash that source: after `ANALYZE` of the two leases it ran until `statement_timeout`.
- **Left to try:** A new evaluation of that source for each iteration.
- **Test:** `repetition.sql` in testing/differential. `recursion_on_shared_clock_condition_never_ends.py` in testing/knownbugs is an expected failure for the join.
- **Cost:** In a recursive term, outer rows with equal values no longer share such a query, as in PostgreSQL.
