# The source misses a new column of a table with a generated column

- **Found by:** An independent tester of migration (a model).
- **Symptom:** The values of a column that was added in both databases stayed NULL in the source, and `migrate failback` failed.
- **Cause:** The publication excludes the generated column by a list of the others.
- **Open:** [`failback` compares all rows](failback-omits-column-added-after-cutover.md), so it detects the difference. Nothing prevents it.
- **Left to try:** A publication that excludes columns instead of listing them.
- **Test:** `source_misses_new_column_of_table_with_generated_column.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
