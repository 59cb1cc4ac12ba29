# A recursion that waits for the clock in a subquery never ends

- **Found by:** An independent tester of [the fix for conditions on the clock](volatile-condition-makes-a-join-quadratic.md) (a model). Release 0.4 has it too.
- **Symptom:** A recursive query that continues while a correlated subquery finds a row with `clock_timestamp() < deadline` runs until it fails with 53200 or reaches `statement_timeout`. In PostgreSQL it ends at the deadline.
- **Cause:** Iterations with equal outer values share one evaluation of the subquery. A subquery that becomes a join can also read its source only once.
- **Open:** No fix was attempted. Evaluating such a source for each outer row had made joins quadratic.
- **Left to try:** A new evaluation for each iteration of a recursive query.
- **Test:** `recursion_on_shared_clock_condition_never_ends.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
