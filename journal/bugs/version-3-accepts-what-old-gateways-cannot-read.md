# Version 3 accepted what old gateways cannot read

- **Found by:** An independent tester of upgrades (a model).
- **Symptom:** Before `admin upgrade`, a view with a `pg_lsn` column made gateways of 0.3 refuse every connection, and `ALTER ROLE ... SET temp_file_limit` each
  login of that role. They could not read a view over a new catalog column, relation or function either.
- **Cause:** The checks looked only at the names in a statement, at `CREATE TABLE AS` and at the database's defaults, and the list of functions was incomplete.
- **Fix:** After each schema change at version 3, the column types and role settings of every changed entry are checked. The lists of functions, relations and
  columns come from a comparison of both builds. A new view sees the catalogs as 0.3 has them, and gets 55000 if it needs more.
- **Failed attempt:** Accepting a view unchanged if it also binds without the later columns. The stored text spells out each `*`, also in `EXISTS`.
- **Test:** `TestOldGatewayReadsWhatVersion3Accepts` in `testing/upgrade`.
- **Cost:** None at later versions.
