# A dump changed the whole row in a view

- **Found by:** an independent tester of the catalog fixes (a model).
- **How it showed:** After ADD or RENAME COLUMN, `to_jsonb(t)` beside `*` over JOIN USING gave other JSON in the restored view. With GROUP BY the table's key, the dump did not load.
- **Cause:** Where syntax alone could not expand `*`, the table was wrapped in a subquery, which has neither its whole row nor its key.
- **Fix:** The binder expands each `*` over a join, subquery or function into column references (`recordStar`).
- **Test:** `testViewDefinitions`.
- **Cost:** Formatting binds a view whose relations have gained or lost a column.
- **Not fixed:** The subquery remains where no reference can name a column (two of one name in unnamed or aliased items), and inside a join that has column aliases or whose whole row is read. Its effect on `GROUP BY` is fixed in bug-dump-of-view-over-join-with-column-aliases-fails.md. If it would change a whole row, [the dump fails](dump-changes-whole-row-inside-aliased-join.md).
