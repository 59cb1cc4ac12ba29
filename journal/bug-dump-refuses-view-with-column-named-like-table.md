# Dump refuses view with column named like table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ordex dump` of the whole cluster fails with a false "reads the whole row" if a view has a join with an alias, and a column or output name equal to the name of a joined table that later got a column.
- Cause: `readsWholeRow` (catalog/view_query.go:202) takes every unqualified reference that equals the table's name for its whole row, unless that same table has such a column. It ignores columns of other tables, column aliases of the join, output names in ORDER BY, and that the join's alias hides the table outside ON.
- **Open:** No fix was tried.
- **Test:** `dump_refuses_view_with_column_named_like_table.py` in testing/knownbugs, an expected failure.
