# An aggregate over a left join failed on unselected rows

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 22012 or 22P02 for a row that the join drops.
- **Cause:** The inner side was grouped before the join, with no test for failure.
- **Fix:** That rewrite applies only if no argument, filter or computed column can fail.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** `sum(price / quantity)` over 300,000 rows, alternately on a shared machine: 155, 197 and 207 ms before; 198, 244 and
  189 ms after. An unindexed inner side must now fit a hash table, or is read for each row.
- **Rejected:** Removing the rewrite would do that to plain sums and counts too.
