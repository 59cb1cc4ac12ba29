# A dump makes a new default a legacy one

- **Found by:** An independent tester of [legacy definitions](bug-go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** If an old and a new table both have a default such as `upper(...)` on a column of one name, the restore makes the new table legacy. Its lookups by `lower(email)` then scan.
- **Open:** The dump's key of a default lacks the schema and the table. No fix was tried.
- **Test:** `dump_makes_new_default_legacy.py` in testing/knownbugs, an expected failure.
