# has_schema_privilege read the schema name as SQL

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `has_schema_privilege('Sales', 'USAGE')` answered for the schema `sales`. One schema such as `"Billing"` or `"eu.shop"` failed every query
  that filters `pg_tables` with `has_schema_privilege(schemaname, 'USAGE')`, with 3F000.
- **Cause:** The name went through the cast to `regnamespace`, as [that of the role](privilege-function-folds-role-name.md) had. In PostgreSQL, only the name of a relation is SQL.
- **Fix:** The name is literal.
- **Failed attempt:** Looking up every name at each use, as PostgreSQL does. A stored view with the name of a table then failed under another
  `search_path`, and after a rename. Such a literal keeps its cast to `regclass`.
- **Test:** `pgcatalog/testdata/privilege_functions.sql`, and `TestPrivilegeFunctionInViewKeepsItsRelation` for the failed attempt.
- **Cost:** A call that quotes the name of the schema, or has it in another case, now fails with 3F000 as in PostgreSQL, in a stored view too.
