# The source deletes the wrong row of a table without a key

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Deleting 1.00 in Ordex deleted 1.0 in the source, and `migrate failback` failed.
- **Cause:** PostgreSQL's subscriber takes the first row that is equal by its own operators.
- **Open:** [`failback` compares all rows](failback-deletes-wrong-row-of-keyless-table.md), so it detects the difference. Nothing prevents it.
- **Left to try:** Let `failback` copy a differing table again.
- **Test:** `source_deletes_wrong_row_of_keyless_table.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
