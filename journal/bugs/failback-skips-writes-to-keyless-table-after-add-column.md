# A failback succeeded after the source had skipped writes

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Between the two `ADD COLUMN` statements, the source found no row of a table without a key.
- **Cause:** A subscription only logs a missing row, and confirms its position.
- **Fix:** `failback` compares all rows of the tables and columns that exist at that time, and fails on a difference.
- **Test:** `TestFailbackRefusesSourceThatDiffers`.
- **Cost:** A failback takes as long as `verify`.
