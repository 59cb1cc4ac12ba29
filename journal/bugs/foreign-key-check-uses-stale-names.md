# A foreign key check used outdated names

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** A parent was deleted beside a rename of the child and the creation of another table with its name. The check read
  the new table, and an orphan committed.
- **Cause:** A check is SQL text with the names of the client statement's catalog, and is planned under a later one.
- **Fix:** Each catalog that is loaded while such a statement runs must still have its constraint, with the same table and column
  names. Otherwise the statement gives 40001.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a key check does not use outdated names".
- **Cost:** 40001 for a write beside a rename of, or a DROP CONSTRAINT on, the other table of a foreign key.
- **Rejected:** Recording the old versions of both tables for the commit is shorter, but fails such writes after any change of the
  other table, such as ADD COLUMN.
