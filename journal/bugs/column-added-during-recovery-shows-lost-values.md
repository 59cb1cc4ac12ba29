# A column that was added during a recovery showed lost values

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** `ADD COLUMN` succeeded on an unverified table. The column took the position of one whose addition meta had lost, and returned its
  values.
- **Cause:** Only queries, writes and backups checked whether a table is unverified.
- **Fix:** `ALTER TABLE`, `CREATE INDEX`, `ANALYZE`, new foreign keys to the table, the scans of schema changes and `ALTER TYPE` of its enums give
  55000. Dropping a constraint other than the primary key stays possible, since a recovery can ask for it.
- **Test:** `TestUnverifiedTableRefusesSchemaChanges`.
- **Cost:** None.
