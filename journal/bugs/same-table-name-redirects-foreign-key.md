# Renaming a new table redirected another transaction's foreign key

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** As with [a schema](same-schema-name-drops-committed-table.md), but the other transaction's foreign key was dropped, or
  pointed to the wrong table. Inserts then panicked and `ordex dump` failed.
- **Cause:** The same. A foreign key finds its parent by name.
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
