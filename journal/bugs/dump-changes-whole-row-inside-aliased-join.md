# A dump changed a whole row inside a join with column aliases

- **Found by:** A developer (a model), as the remainder of [an earlier fix](dump-changes-whole-row-of-view.md).
- **Symptom:** A view that reads `to_jsonb(orders)` in the ON of such a join lost, in a dump, the columns that `orders` had got later.
- **Cause:** The aliases go by position, so the dump wraps the table in a subquery with its former columns.
- **Fix:** The dump fails and names the view. Writing the right definition would need the binder to place aliases for the added columns.
- **Test:** `TestDumpNamesViewThatWouldReadAnotherRow` in `tools/dump`.
- **Cost:** A cluster with such a view has no dump until the view is replaced. Backups are not affected.
