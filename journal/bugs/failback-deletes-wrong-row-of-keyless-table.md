# A failback succeeded after the source had deleted the wrong row

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Deleting 1.00 from a table without a key deleted 1.0 in the source.
- **Cause:** PostgreSQL finds such a row by its own equality, and `failback` trusted the slot's position.
- **Fix:** `failback` compares all rows of the tables and columns that exist at that time, and fails on a difference.
- **Test:** `TestFailbackRefusesSourceThatDiffers`.
- **Cost:** A failback takes as long as `verify`.
