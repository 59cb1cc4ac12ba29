# ON CONFLICT DO NOTHING stored one row of many

- **Found by:** An independent tester of queries (a model).
- **Symptom:** With a volatile default in a partial or expression unique index, all rows got one value and conflicted with each
  other.
- **Cause:** A relation that reads a volatile slot depended on no other, so it could come first. A sequence default inside a cast
  did not count as volatile either.
- **Fix:** Such a relation follows all others, is not merged into its parent, and never drives the join. The test for side effects
  is recursive.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** `random() IN (subquery)` runs for each row, as in PostgreSQL. Not timed.
