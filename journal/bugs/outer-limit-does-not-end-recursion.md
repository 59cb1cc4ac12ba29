# An outer LIMIT did not end a recursion

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 53200 for the first 5 rows of a recursive query without an end condition.
- **Cause:** A shared query was evaluated whole before its first row.
- **Fix:** A recursive one runs one iteration at a time, as it is read.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Not timed.
- **Later:** [Correlated](correlated-recursion-ignores-limit.md) and [joined](hashed-recursion-ignores-limit.md) recursions end too. An endless one in `IN` is hashed and fails, and PostgreSQL does not end it either.
