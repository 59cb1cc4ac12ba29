# A legacy index accepts the zone localtime

- **Found by:** The developer of the Unicode fix (a model).
- **Symptom:** On a cluster with legacy definitions, a new index with one of their functions accepts the zone `localtime` from a column.
- **Open:** The refusal belongs to the revised functions, and [a definition has only one kind](bug-go-unicode-rules-differ-from-postgres.md).
- **Test:** `legacy_index_accepts_localtime.py` in testing/knownbugs, an expected failure.
