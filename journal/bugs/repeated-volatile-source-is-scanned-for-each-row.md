# A correlated subquery scanned a volatile view for each outer row

- **Found by:** An independent tester of [the fix for volatile sources](volatile-source-of-correlated-subquery-runs-once.md) (a model). It is a regression of that fix, and was in no release.
- **Symptom:** `(SELECT x FROM aged WHERE aged.id = o.id)`, for a view of 50,000 rows with `clock_timestamp()` and 2,000 outer rows, took over 6 s instead of 0.1 s. With `nextval`, each execution took a value for every row of the view.
- **Cause:** The view was no longer hashed, but a condition with an outer column still could not enter a volatile query.
- **Fix:** It enters one that starts each execution, also a union, unless it reads a volatile column. The query takes 0.01 s.
- **Test:** `TestOuterColumnBoundsTheScanOfARepeatedSource` and two queries of `evaluation.sql`, which fail without the fix.
- **Cost:** None. A view that only a join or an `IN` restricts, or that no index serves, is still read for each outer row. Three such queries took 5.5 s or more in PostgreSQL too.
