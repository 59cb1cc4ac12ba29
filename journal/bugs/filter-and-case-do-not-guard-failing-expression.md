# FILTER and CASE did not guard a failing expression

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 22012 for rows that FILTER, CASE or the absence of a conflict excludes.
- **Cause:** Window arguments, subqueries and the operand of IN are evaluated before the expression that contains them.
- **Fix:** Each gets the guard of its position.
- **Test:** `keys.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** Not timed.
- **Later:** The argument of `first_value` [no longer fails for an unread row](window-argument-is-evaluated-for-unread-rows.md).
