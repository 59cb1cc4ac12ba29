# A condition with `clock_timestamp()` or `random()` made a join quadratic

- **Found by:** An independent tester of the fixes for [volatile sources](volatile-source-of-sorted-lateral-subquery-runs-once.md), [shared queries](volatile-call-in-shared-query-is-not-seen.md) and [outer joins](volatile-condition-of-outer-join-runs-once.md) (a model). They caused it, and no release has it.
- **Symptom:** On 100,000 rows, queries that had taken 7 to 700 ms reached a timeout of 4 s: a lateral subquery, an `IN`, a `WITH` query or a `FULL JOIN` over `WHERE expires > clock_timestamp()`, and `a LEFT JOIN b ON ... AND random() < a.share WHERE b.email = ...`.
- **Cause:** Each outer row scanned the volatile source, which the conditions of a join do not enter. The left join no longer became an inner one, so `WHERE` followed all pairs.
- **Fix:** In a repeated query, a source whose only volatile call is `clock_timestamp()` in a condition is flattened, as in PostgreSQL. A shared query of that kind serves all outer rows with equal values again.
  A left join may become an inner join or an anti-join if its volatile terms read an earlier relation that can have several rows.
- **Rejected:** Any earlier relation. A term that read a one-row `VALUES` then ran once for the statement.
- **Test:** Three tests of plans in `planner/repetition_test.go`, which fail without the fix, and a group of `repetition.sql` in `testing/differential` for the results.
- **Cost:** Such a shared query can have read the clock for an earlier row of its statement. A source with a volatile select list, or a grouped one, is still computed for each outer row, as in PostgreSQL.
