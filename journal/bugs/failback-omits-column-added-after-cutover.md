# A failback succeeded without the values of a new column

- **Found by:** An independent tester of migration (a model).
- **Symptom:** In a table with a generated column, a new column never reached the source.
- **Cause:** Its publication has a column list, and nothing compared new columns.
- **Fix:** `failback` compares all rows of the tables and columns that exist at that time, and fails on a difference. The manual says how to publish the column.
- **Test:** `TestFailbackRefusesSourceThatDiffers`.
- **Cost:** A failback takes as long as `verify`.
