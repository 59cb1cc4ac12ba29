# Omitted catalog column binds to outer query

- **Found by** an independent tester (a model) of clients.
- **Symptom:** (rare) in a subquery, the unqualified name of a catalog column that Ordex omits silently binds to the outer query's column, so `WHERE unit IN (SELECT unit FROM pg_settings)` keeps every row.
- **Cause, from reading:** planner/scope.go:249: resolveColumn goes on to the parent scope without asking hasSystemColumn of the inner sources.
- **Fix:** The one function that looks for a column in a scope gives 0A000, so `GROUP BY` and whole-row references are covered too. Joins pass the omitted columns on, and `NATURAL JOIN` checks them.
- **Test:** `TestOmittedColumnsAreUnsupported`. **Cost:** None.
