# Null default is stored

- **Found by** an independent tester (a model) of clients.
- **Symptom:** `DEFAULT NULL` is stored as a default: catalogs show the text NULL, and `DEFAULT NULL::text` (or `NULL::an_enum`) makes `ALTER TYPE ... USING` fail with 42804.
- **Cause, from reading:** planner/stored.go:316 (formatDefault) keeps a NULL constant. PostgreSQL stores no default if the coerced expression is a NULL constant (it keeps one for a type with a modifier, as `NULL::character varying`).
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `null_default_is_stored.py` in testing/knownbugs, an expected failure.
