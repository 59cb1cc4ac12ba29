# A waiting constraint landed on a renamed table

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `CREATE UNIQUE INDEX`, `ADD CHECK` or `SET NOT NULL` waited for a migration that replaced the table or column by renaming, and constrained the old one.
- **Cause:** The statement resolved its names before the wait, and then followed the table's ID and the columns' positions.
- **Fix:** Its first step gives 40001 if the table or a column has another name. The automatic retry resolves the names again.
- **Test:** `TestWaitingConstraintResolvesNamesAgain`.
- **Cost:** A rename during an index's sampling repeats the sampling.
