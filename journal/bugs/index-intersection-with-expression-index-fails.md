# An index intersection failed beside an expression index

- **Found by:** An independent tester of the executor (a model).
- **Symptom:** XX000 at every execution.
- **Cause:** The second index got a condition on the first one's computed slot.
- **Fix:** It gets only conditions on the table's columns.
- **Test:** `rewrites.sql` in `testing/differential`.
- **Cost:** None that was measured.
