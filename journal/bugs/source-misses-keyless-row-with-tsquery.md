# The source missed a row without a key that has a tsquery

- **Found by:** An independent tester of migration (a model).
- **Symptom:** After `cutover --failback`, the source skipped updates and deletions of a row with `'a & (b & c)'`, and `failback` failed.
- **Cause:** The text of a `tsquery` omits those parentheses, so the old row that Ordex sends is unequal to the original.
- **Fix:** `failback` [replaces the differing rows](source-deletes-wrong-row-of-keyless-table.md) of a table whose rows are identified by a `tsquery`.
- **Test:** `TestFailbackCorrectsTablesWithoutKey`.
- **Cost:** Such a table is copied once, and compared twice.
