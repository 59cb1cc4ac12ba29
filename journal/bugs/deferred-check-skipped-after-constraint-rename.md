# A rename of a constraint skipped its deferred check

- **Found by:** An independent tester of writes (a model).
- **Symptom:** Another session renamed a deferred foreign key, and the COMMIT of a deleted parent left an orphan.
- **Cause:** `FindReference` found a constraint by name, and a miss counted as a drop.
- **Fix:** It compares tables, columns and actions. The name only chooses among equal definitions.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a deferred check survives a rename".
- **Cost:** None.
