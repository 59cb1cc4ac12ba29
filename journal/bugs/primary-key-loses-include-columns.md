# A primary key loses its INCLUDE columns

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** `pg_get_constraintdef` lacked the `INCLUDE` list of a primary key.
- **Cause:** The primary index holds every column, and its descriptor has no such list.
- **Open:** No fix was attempted.
- **Left to try:** A new field of the descriptor.
- **Test:** `primary_key_loses_include_columns.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
