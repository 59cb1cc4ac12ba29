# A restarted change keeps the lock of a renamed table

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** An `ALTER TABLE IF EXISTS` that had waited for a rename blocked the writers of the renamed table until its transaction ended.
- **Cause:** A restart keeps the locks of the earlier attempts.
- **Fix:** After the last attempt, the statement releases those of tables that it has not changed.
- **Test:** `TestRestartedChangeUnlocksRenamedTable`.
- **Cost:** One catalog commit for each such table.
