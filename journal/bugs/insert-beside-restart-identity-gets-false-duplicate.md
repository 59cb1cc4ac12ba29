# An insert beside RESTART IDENTITY got a false duplicate

- **Found by:** An independent tester of the core (a model).
- **Symptom:** It gave 23505 on its serial key, although the table was empty.
- **Cause:** The statement took its value from the restarted sequence, and compared it with the truncated rows of its own catalog.
- **Fix:** A duplicate in an index that another transaction has dropped or replaced gives 40001, which retries a first statement.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a truncated row is no duplicate".
- **Cost:** None.
