# An update of no row failed its transaction after a schema change

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A transaction whose UPDATE had matched no row of a table got 40001 at its commit after a concurrent CREATE INDEX on
  that table.
- **Cause:** A statement makes the commit depend on its table's version before it has found a row.
- **Fix:** A client's statement that has found no row, and has no locking clause, drops that dependency.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "an update of no row tolerates a schema change".
- **Cost:** None.
