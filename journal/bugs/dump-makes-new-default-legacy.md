# A dump makes a new default a legacy one

- **Found by:** An independent tester of [legacy definitions](go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** If an old and a new table both have a default such as `upper(...)` on a column of one name, the restore makes the new table legacy. Its lookups by `lower(email)` then scan.
- **Cause:** The dump's key of a default had only the name of its column.
- **Fix:** The key has the schema, the table and the column, and differs from that of an index or CHECK. Names in keys are quoted, so that a dot in one is not ambiguous.
- **Test:** `TestDefaultsOfSameColumnNameKeepTheirMarks`.
- **Cost:** None. No release has written the former key.
