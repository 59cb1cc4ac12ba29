# Widening a real key left orphans

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After a referenced `real` became `double precision`, a `numeric` child of 0.1 had no parent under a valid foreign key.
- **Cause:** A child is rounded only while its parent is `real`, and a change of type that keeps the values checked no foreign key.
- **Fix:** A valid key whose rounding changes is validated again, and fails with 23503 as in PostgreSQL.
- **Test:** `widened_keys.sql` in `sql/ddl`.
- **Cost:** That change locks and scans the child.
