# After the cutover, verify read the columns and partitions of the start

- **Found by:** An independent tester of migration (a model).
- **Symptom:** It passed while a new column differed, and reported the rows of a new partition as missing.
- **Cause:** It used the stored definitions.
- **Fix:** After the cutover it reads both catalogs. A migrated table or column that only one database has is a difference.
- **Test:** `TestFailbackFollowsSchemaChangesAndUnusualTables` and `TestFailbackRefusesSourceThatDiffers`.
- **Cost:** None.
