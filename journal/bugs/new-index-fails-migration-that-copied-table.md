# A new index or reference failed a migration that had copied the table

- **Found by:** A review of [the check of copies](migration-loses-write-of-transaction-that-changed-table.md) (a model).
- **Symptom:** Another session's `CREATE INDEX` or `CREATE TABLE ... REFERENCES` between the copy and the `DROP` gave 40001.
- **Cause:** Every version that invalidated the table's writers counted as a change of its rows.
- **Fix:** It counts only if the primary index was replaced, or a column was added, dropped or renamed. Meta's record of the last write covers the rest.
- **Test:** `TestCopiedTables` in `sql/transaction`.
- **Cost:** None. It applies [only from cluster version 3](migration-loses-write-of-released-gateway.md).
