# LIMIT did not end a correlated recursion

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 53200 at the second outer row of a subquery whose recursion only `LIMIT` ends.
- **Cause:** A shared query finished one input before it started the next.
- **Fix:** A recursive query keeps the last iteration's state for each input, and runs one iteration of whichever input is read.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** An unfinished input keeps its state in the query's budget. Not timed.
