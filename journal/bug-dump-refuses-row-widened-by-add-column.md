# A row that ADD COLUMN has widened stops a dump

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** `ordex dump` fails once a row with its added defaults exceeds 8 MiB.
- **Open:** ADD COLUMN rewrites no row, and so checks no size. No fix was tried.
- **Test:** `dump_refuses_row_widened_by_add_column.py` in testing/knownbugs, an expected failure.
