# The failback deletes rows that were written only to the source

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** If the columns of a table without a key had changed since the cutover, `failback` deleted the rows that someone had written to the source with `ordex.allow_writes`, and kept no copy.
- **Cause:** [Its correction](source-deletes-wrong-row-of-keyless-table.md) cannot tell such a row from a deletion that the subscription has missed.
- **Fix:** The deleting statement inserts its rows into a table of the schema `ordex_deleted_...`, which no command drops. Every later `failback` prints these tables.
- **Rejected:** Failing, since that would leave each missed deletion to the user.
- **Test:** `TestFailbackKeepsRowsThatItDeletes`.
- **Cost:** The user drops the schema. A row that was deleted only in the source still returns from Ordex.
