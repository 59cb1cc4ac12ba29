# The dump of a view did not load after a column change

- **Found by:** an independent tester of backups (a model).
- **How it showed:** After `ADD COLUMN` or `RENAME COLUMN`, the dump of a view with `GROUP BY` of a key, or with `schema.table.column`, failed to load in Ordex and in PostgreSQL.
- **Cause:** `FormatViewQuery` replaced the table by a subquery, which has neither key nor schema. It also replaced sequence names as text, even inside a quoted name.
- **Fix:** It uses column aliases, expands `*` and removes schema qualifiers (`catalog/view_query.go`). Sequence names are replaced in the syntax tree.
- **Test:** `testViewDefinitions` runs 15 definitions on Ordex and PostgreSQL after each of five changes.
- **Cost:** The subquery remains under an aliased join, and for a bare `*` over `USING`, `NATURAL` or an unnamed item. Such a view that also groups by the changed table's key still gives text that does not load.
