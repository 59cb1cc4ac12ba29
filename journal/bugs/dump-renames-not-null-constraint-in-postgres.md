# A load of a dump into PostgreSQL renames a NOT NULL constraint

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** After `CREATE TABLE archive (LIKE orders)`, PostgreSQL loaded the constraint of `orders` as `orders_id_not_null1`.
- **Cause:** A dump omits a name of the default form, and PostgreSQL avoids the names of other tables.
- **Open:** [A load into Ordex keeps the name](restore-renames-not-null-constraint.md).
- **Left to try:** Write the name if another table of the schema has it too.
- **Test:** `dump_renames_not_null_constraint_in_postgres.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
