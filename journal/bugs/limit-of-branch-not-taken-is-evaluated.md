# The LIMIT or OFFSET of a branch that is not taken was evaluated

- **Found by:** An independent reviewer of [the fix for volatile limits](volatile-limit-is-evaluated-several-times.md) (a model). It precedes that fix.
- **Symptom:** `CASE WHEN n > 0 THEN (SELECT ... OFFSET n - 1 LIMIT 1) END` gave 2201X for 0. In a `UNION ALL`, each `LIMIT nextval('turns')` was also evaluated for the other branches, so later ones returned other rows.
- **Cause:** The branch's guard was a filter in the pipeline of the limit, which evaluates its bounds even without a row. A bound that reads a column did not count as able to fail, so some subqueries had no guard.
- **Fix:** Such a subquery is a nested step after the filter, and such a bound can fail.
- **Rejected:** Skipping the bounds of an empty input, whose errors and calls PostgreSQL has. Nesting every `LIMIT $1` after a filter, which would change the reads of pages.
- **Later fix:** A negative parameter there still gave its error outside a conditional expression. The plan now depends on its sign, and nests only a negative one.
- **Test:** The queries of branches in `evaluation.sql`, which fail without the fix. So do those of `page` and `later_page`.
- **Cost:** One more nested step in those subqueries (not timed).
