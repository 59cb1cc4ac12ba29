# A merged summary refused the drop of a column that no subscriber needed

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Before `admin upgrade`, an omitted update of a column, a published insert without it, and the column's `DROP` got 0A000 in one transaction.
- **Cause:** A regression of [one summary for consecutive statements](summaries-of-version-4-exceed-memory-limit.md), which had the used columns of both.
- **Fix:** An operation that no publication sends uses no column.
- **Test:** `TestIncompleteNetEffectIsRefusedAtVersion4`, whose case with `DROP note` fails without the fix.
- **Cost:** None.
