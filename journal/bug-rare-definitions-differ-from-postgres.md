# Rare definitions differ from PostgreSQL

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** Four rare definitions are accepted or refused unlike in PostgreSQL. None stores or returns a wrong row.
- **Open:** docs/sql.md lists them. No fix was tried.
- **Test:** `rare_definitions_differ_from_postgres.py` in testing/knownbugs, an expected failure.
