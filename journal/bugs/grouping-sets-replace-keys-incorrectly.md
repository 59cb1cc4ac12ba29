# The total of a ROLLUP had wrong values

- **Found by:** An independent tester of queries (a model).
- **Symptom:** The guard of a subquery and the operand of IN read the first row's key instead of NULL. A constant key made every
  equal constant NULL.
- **Cause:** Only the select list and HAVING were rewritten, and constants matched keys.
- **Fix:** The definitions that feed subqueries are rewritten too, and a constant is a key only where GROUP BY refers to it. All
  sets share one evaluation of a volatile key or unfiltered argument.
- **Test:** `keys.sql` in `testing/differential`. The random nested queries find it in d01c3c0.
- **Cost:** None that was measured.
- **Rejected:** Five differences in the first random run were PostgreSQL 18's: with self-join elimination it misplaces the keys of
  grouping sets. The test turns that off.
