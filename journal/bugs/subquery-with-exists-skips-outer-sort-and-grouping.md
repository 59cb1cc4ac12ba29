# ORDER BY was skipped after a subquery with an EXISTS

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** A page that an EXISTS or a LATERAL subquery drives came in the wrong order, and GROUP BY and DISTINCT above it
  returned duplicates.
- **Cause:** The rewritten subquery was ordered by a slot of its own copy. The parent took a slot that it did not know for a
  constant, so a unique order became "one row".
- **Fix:** An unknown slot is undetermined, and the order of a subquery is translated to its outputs or cut. An incremental sort
  now fails if its input is not ordered as claimed.
- **Test:** `rewrites.sql` in `testing/differential`, and `TestIncrementalSortRefusesUnorderedInput`. The random nested queries
  find it in d01c3c0.
- **Cost:** The sort that was missing, and one comparison for each run of an incremental sort. Not timed.
- **Rejected:** The first generator of nested queries did not find the bug in 6,000 queries, although its plans looked right. It
  needed an equality on an index whose entries are in the order of the primary key, which now has a production of its own.
- **Coverage:** Where a sort is left out entirely, only the comparison with PostgreSQL checks the order. No wrong order is known.
