# SET CONSTRAINTS was forgotten after a rename

- **Found by:** An independent tester who reviewed the fixes of transactions (a model).
- **Symptom:** A constraint that had been deferred by name was checked at once after RENAME CONSTRAINT.
- **Cause:** The modes were kept by name.
- **Fix:** They are kept by constraint, and follow it into each statement's catalog.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`.
- **Cost:** One lookup for each named constraint and writing statement.
