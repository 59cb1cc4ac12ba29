# A UNION was not read in passes

- **Found by:** An independent tester of queries (a model).
- **Symptom:** 53200 for 300,000 short strings.
- **Cause:** Its columns have no statistics, so it was estimated at 100 groups and got a step without passes.
- **Fix:** Its groups are estimated by its rows.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** A union above 50,000 estimated rows sends no row before it has read its input. Not timed.
- **Rejected:** The estimate alone still gave 53200. It also needed [the retry of a
  pass](multi-pass-query-is-refused-although-it-fits.md).
- **Later:** A union that is estimated below 50,000 rows [got passes too](distinct-of-underestimated-rows-exceeds-budget.md).
