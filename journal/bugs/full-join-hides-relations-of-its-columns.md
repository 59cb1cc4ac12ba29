# GROUP BY did not know how the columns of a FULL JOIN are related

- **Found by:** An independent tester of clients, and a reviewer of the fix for qualified columns (models).
- **Symptom:** 42803 for a column of a table whose primary key is grouped, for a `USING` column beside the `COALESCE` of its sides or a `ROLLUP` of them, and
  for one of two types under a `USING` alias. After that fix, two columns of a subquery with the same value were both non-NULL in grouping sets that had only one.
- **Cause:** The join is a union, whose columns had no relation to their tables or to each other. Its halves did not know that the query has grouping sets.
- **Fix:** The query's level records each column's primary key and each `USING` column's `COALESCE`, which the check and the grouping sets substitute.
  Binding the `COALESCE` itself was not tried, since a condition on the column could then use no index.
- **Test:** The queries of `full_orders` in `reports.sql`.
- **Cost:** With grouping sets, a subquery that reads the `USING` column gets 0A000 unless that column is a key. Release 0.4 gave 42803.
