# A primary key lost its INCLUDE columns

- **Found by:** The developer of the fixes to schema changes (a model), as what they leave.
- **Symptom:** `pg_get_constraintdef`, dumps and `LIKE` lacked the `INCLUDE` list of a primary key.
- **Cause:** The primary index holds every column, and its descriptor had no such list.
- **Fix:** A new field of the descriptor, which only definitions and catalogs read. `DROP COLUMN` removes a column from it and keeps the key, as it did.
- **Rejected:** The list of other indexes. `DROP COLUMN` on a gateway of an earlier release would then remove the primary index.
- **Test:** `sql/ddl/testdata/primary_keys.sql`.
- **Cost:** The list is stored only from cluster version 5 on (standby-of-previous-release-drops-new-table-properties.md).
