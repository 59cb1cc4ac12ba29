# The dump of a grouped view over a join with column aliases did not load

- **Found by:** a developer (a model), as the remainder of an earlier fix.
- **Symptom:** After `ADD COLUMN`, the restore failed with 42803.
- **Cause:** Such aliases go by position, so the dump wraps the changed table in a subquery, which has no primary key to determine the ungrouped columns.
- **Fix:** Where it wraps a table, the binder adds those columns to `GROUP BY`. `ordex dump` also prepares the definition of every view, and fails with the name of one that does not bind.
- **Test:** `testViewDefinitions`, `TestDumpNamesViewThatCannotBeLoaded`.
- **Cost:** One more request per view. If such a column is `json`, which cannot be grouped, the dump fails until the view is replaced.
