# LIMIT did not end a joined recursion

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 53200 for a recursion without an end condition that is joined to a table.
- **Cause:** The optimizer could hash the recursion, or scan it for each row of the table.
- **Fix:** A `UNION ALL` recursion whose recursive term cannot drop rows starts the join order and is never hashed. Doing so for every recursion was rejected: a large table would then be hashed instead of a short recursion.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** None for other recursions.
- **As in PostgreSQL:** A recursion that is endless only through its data, such as a cycle in a table, can be hashed.
