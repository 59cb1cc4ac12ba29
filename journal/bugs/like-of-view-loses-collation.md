# LIKE of a view lost the collation

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** `CREATE TABLE (LIKE view)` dropped `COLLATE "C"`, so a unique index on `lower(code)` refused distinct codes.
- **Cause:** A view's descriptor has no collations.
- **Fix:** `LIKE` binds the view to find them, which also serves views that exist already.
- **Test:** `derived_tables.sql`.
- **Cost:** None.
