# A new catalog column captured a name in a stored view

- **Found by:** An independent tester of upgrades (a model).
- **Symptom:** A view of 0.3 that related `pg_locks` to a table with a column `key` lost its rows after the upgrade, or failed with 42702 and stopped every dump.
- **Cause:** The stored text was bound against the present catalogs, in which six relations have further columns.
- **Fix:** If such a column could capture a name or join a row, the migration replaces the relation by a subquery of its columns in 0.3. A view that only
  binds with the later columns keeps them, since 0.4 could store one. Views that 0.4 has already bound stay as they are: their former meaning is not stored.
- **Rejected on reading:** Hiding the columns only while the view is migrated. Each later use binds the text again.
- **Regression:** The first fix also replaced a `WITH` query with such a name, as an independent tester of the fix (a model) found.
- **Test:** `TestNewCatalogColumnsChangeNoViewOfVersion3` in `testing/upgrade`.
- **Cost:** `pg_get_viewdef` shows the subquery.
