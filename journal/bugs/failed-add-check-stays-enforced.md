# A failed ADD CHECK stayed enforced

- **Found by:** An independent tester of writes (a model).
- **Symptom:** Beside a rename of its table, the statement failed, and its hidden constraint went on refusing rows.
- **Cause:** Its later steps, including the removal, found the table by its old name.
- **Fix:** They find it by ID, so the statement succeeds. A removal that meta cannot take at once is repeated in the background.
- **Test:** `TestOnlineCheckFollowsARenameOfItsTable` in `sql/ddl`.
- **Cost:** None.
