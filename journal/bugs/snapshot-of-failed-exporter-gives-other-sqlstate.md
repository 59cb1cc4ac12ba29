# The snapshot of a failed exporter gave another SQLSTATE

- **Found by:** An independent reviewer of the fixes to locks (a model).
- **Symptom:** The import gave 42704 while the exporter's failed block was open. PostgreSQL gives 55000 until its `ROLLBACK`.
- **Cause:** The importer [asked only whether the exporter is open](snapshot-is-imported-after-its-exporter-ends.md), and a failed one counted as ended.
- **Fix:** A failed block keeps the timestamp of its exports until it ends, and its gateway denies the import. After an error within a savepoint, the export stays valid.
- **Test:** `TestSnapshotOfAnEndedExporterIsRefused` in `sql/transaction`, which failed without the fix.
- **Cost:** None.
