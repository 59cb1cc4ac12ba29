# The test before an endless recursion read a cross product

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** Joined to two tables of 20,000 rows with a condition on both, such a recursion took over 15 s. d01c3c0 also timed out.
- **Cause:** All inner relations were in one existence test, although only the recursion connected them.
- **Fix:** Each connected set of relations has a test of its own. A condition on several relations is left out unless it is an equijoin, or none of them is joined to the recursion.
- **Test:** `TestGuardsOfEndlessRecursionReadNoCrossProduct`.
- **Cost:** If only such a condition makes the result empty, the query runs until its budget or timeout ends it. PostgreSQL 18 also timed out on two such queries.
