# The recursive term was skipped after an empty start

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `WITH RECURSIVE` returned nothing if its non-recursive term had no row, although an inner `UNION` of the recursive term had some.
- **Cause:** Any iteration without rows ended the recursion. PostgreSQL runs the recursive term at least once.
- **Fix:** The first iteration never ends it.
- **Test:** The last queries of `recursive_references.sql`.
- **Cost:** One more iteration after an empty start.
