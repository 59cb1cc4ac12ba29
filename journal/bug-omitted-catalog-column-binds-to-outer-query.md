# Omitted catalog column binds to outer query

- **Found by** an independent tester (a model) of clients.
- **Symptom:** (rare) in a subquery, the unqualified name of a catalog column that Ordex omits silently binds to the outer query's column, so `WHERE unit IN (SELECT unit FROM pg_settings)` keeps every row.
- **Cause, from reading:** planner/scope.go:249: resolveColumn goes on to the parent scope without asking hasSystemColumn of the inner sources.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `omitted_catalog_column_binds_to_outer_query.py` in testing/knownbugs, an expected failure.
