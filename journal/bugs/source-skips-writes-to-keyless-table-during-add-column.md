# The source skips writes to a table without a key while a column is added

- **Found by:** An independent tester of migration (a model).
- **Symptom:** A row that was deleted between the `ADD COLUMN` of the source and that of Ordex stayed in the source, and `migrate failback` failed.
- **Cause:** PostgreSQL's subscriber compares all of its own columns, and only logs a missing row.
- **Open:** [`failback` compares all rows](failback-skips-writes-to-keyless-table-after-add-column.md), so it detects the difference. Nothing prevents it.
- **Left to try:** Let `failback` copy a differing table again.
- **Test:** `source_skips_writes_to_keyless_table_during_add_column.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
