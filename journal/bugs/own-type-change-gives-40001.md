# A transaction's own change of a type gave 40001

- **Found by:** An independent tester of [the fix for parameters](write-after-own-schema-change-stores-old-parameter-type.md) (a model).
- **Symptom:** A transaction that prepared a statement, changed the type of a parameter's column and executed it again got 40001 in every attempt. d01c3c0 gave 0A000.
- **Cause:** Any new version of the committed catalog counted as a concurrent change, but the transaction's own staging table advances that version too.
- **Fix:** A change counts as concurrent only if the committed catalogs differ in a name, in the visible columns of a table, or in a view, enum, schema or role.
- **Test:** `testParameterAfterOwnTypeChange` in `sql/transaction`.
- **Cost:** A transaction that prepares statements with parameters under different versions of the catalog makes one pass over the entries for each such version.
- **Rejected:** Blaming the transaction whenever it has changed a table of the statement. Another one may have changed a second table, or the same one earlier.
