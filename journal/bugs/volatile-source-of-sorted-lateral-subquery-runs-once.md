# The volatile FROM item of a sorted lateral subquery runs once for all rows

- **Found by:** An independent tester of [the fix for volatile sources](volatile-source-of-correlated-subquery-runs-once.md) (a model). It precedes that fix.
- **Symptom:** `LATERAL (SELECT n + i FROM (SELECT nextval('calls') n) a ORDER BY 1)` makes one call, and PostgreSQL one for each outer row. So do `DISTINCT`, a window, and a correlated `IN` in the select list.
- **Cause:** `repeatVolatileSource` is applied only to a subquery that gives a value or groups, and to a lateral one with a limit.
- **Open:** No fix was attempted.
- **Left to try:** Apply it to every subquery that PostgreSQL does not merge into its parent.
- **Test:** `volatile_source_of_sorted_lateral_subquery_runs_once.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
