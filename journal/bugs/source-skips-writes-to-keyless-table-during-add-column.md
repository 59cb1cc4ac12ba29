# The source skips writes to a table without a key while a column is added

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A row that was deleted between the `ADD COLUMN` of the source and that of Ordex stayed in the source, and `migrate failback` failed.
- **Cause:** PostgreSQL's subscriber compares all of its own columns, and only logs a missing row.
- **Fix:** `failback` [replaces the differing rows](source-deletes-wrong-row-of-keyless-table.md) of a table without a key whose columns have changed since the
  cutover, if the source has refused writes all that time. Until then the source keeps the skipped rows.
- **Test:** `TestFailbackCorrectsTablesWithoutKey`.
- **Cost:** Such a table is copied once, and compared twice. Rows that were written to it with `ordex.allow_writes` are replaced too.
