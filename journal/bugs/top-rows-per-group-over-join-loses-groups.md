# The top rows of each group lost most groups

- **Found by:** An independent tester of queries (a model).
- **Symptom:** `row_number() <= 3` over a join to a primary key returned 9 rows for 600, and a DELETE built on it removed the
  others.
- **Cause:** The late join moved the grouping into a subquery, and left the ranking on a query without keys. Its bound then
  limited the partitions.
- **Fix:** The late join refuses a ranking, and `removeGrouping` clears it.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** Such a window joins before it partitions. Not timed.
