# The source misses a new column of a table with a generated column

- **Found by:** An independent tester of migration (a model).
- **Symptom:** The values of a column that was added in both databases stayed NULL in the source, and `migrate failback` failed.
- **Cause:** The publication excludes the generated column by a list of the others.
- **Fix:** With the option `publish_new_columns`, a publication stores the columns that a list omits. So `DROP COLUMN` no longer needs a `CASCADE` either, which removed
  the table from the publication.
- **Rejected:** A copy at the failback. A new `NOT NULL` column would have stopped the subscription before.
- **Test:** `TestFailbackFollowsColumnsBesideGeneratedColumn` and `TestColumnListFollowsSchemaChanges`.
- **Cost:** Two fields in a publication, which need cluster version 5.
