# JDBC's metadata of a wide result was slow or failed

- **Found by:** An independent tester of recent planner and catalog fixes (a model).
- **Symptom:** `getColumnTypeName` took seconds for hundreds of columns, and gave 54001 for 1,000. A regression from `bug-jdbc-metadata-fails-or-is-wrong.md`.
- **Cause:** The driver joins the catalogs to a `UNION ALL` with one branch for each column. Each branch counted as a nesting level, got a plan of its own, and listed all attributes of its table in quadratic time.
- **Fix:** A set operation counts as half a level, which is its height in the syntax tree. A union of constant rows is a `VALUES` list. A scan of attributes also takes the column number from its filter, and numbers them in linear time.
- **Test:** `testCatalogLookups` in `sql/session`, `TestLongFlatStatementsAreAccepted` in `sql/parser`, `rewrites.sql` in `testing/differential`.
- **Cost:** None. In single runs on a shared machine, the driver's query for 600 columns took 3.6 s before, 3.2 s with only the `VALUES` list, 2.4 s with the column number too, and 0.12 s with all. For 1,600 it takes 0.5 s.
