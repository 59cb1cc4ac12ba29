# An outer LIMIT did not end a recursion

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 53200 for the first 5 rows of a recursive query without an end condition.
- **Cause:** A shared query was evaluated whole before its first row.
- **Fix:** A recursive one runs one iteration at a time, as it is read.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** Not timed.
- **Remains:** A correlated recursion is completed for one outer row before the next starts, and a hashed one before it is probed.
