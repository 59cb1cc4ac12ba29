# ROLLUP merged two columns with one source

- **Found by:** An independent tester of SQL test suites (a model).
- **Symptom:** Detail rows appeared twice, and the subtotals were missing.
- **Cause:** Both columns had one slot, and so were one key.
- **Fix:** In a query with grouping sets, each column of a FROM item and of the select list has its own slot.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** None that was measured.
