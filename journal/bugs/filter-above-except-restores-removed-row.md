# A filter above EXCEPT returned a removed row

- **Found by:** An independent tester of SQL test suites (a model).
- **Symptom:** A filter that tells 9.5 from 9.50 removed only the right operand's row.
- **Cause:** Every condition on the keys moved below a grouping.
- **Fix:** If equal values of a key can differ, only comparisons and NULL tests of the key itself move.
- **Test:** `rewrites.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** Other conditions on such keys run after the grouping. Not timed.
- **Differs on purpose:** PostgreSQL 18 moves such a filter below DISTINCT ON, and so returns a row that its own subquery does not have. With `OFFSET 0` in the subquery, it gives Ordex's result.
