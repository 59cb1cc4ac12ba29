# Text call keeps regclass type

- **Found by** an independent tester (a model) of the fix d0401a3, which caused it.
- **Symptom:** `text(regclass_column) IN (...)` compares by object; a dump of such a view gives 0 rows in PostgreSQL.
- **Cause, from reading:** only bindCast calls castToText (planner/identifier_names.go:61); the function form keeps the identifier type.
- **Fix:** [The type is a real one](../decisions/identifier-types.md).
- **Test:** `identifier_types.sql` in `sql/pgcatalog`.
