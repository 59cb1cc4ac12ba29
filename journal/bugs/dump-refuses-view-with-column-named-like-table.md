# A dump refused a view with a column named like a table

- **Found by:** An independent tester of [the fix for whole rows](dump-changes-whole-row-inside-aliased-join.md) (a model).
- **Symptom:** The dump of the whole cluster failed with a false "reads the whole row" if a view had a join with an alias, and a column with the name of a joined table that later got a column. No release had the bug.
- **Cause:** Whole-row references were found from the syntax alone, which cannot tell a table from a column, an output name or the alias of the join.
- **Fix:** The binder reports the relations whose whole row a view reads.
- **Test:** `TestViewWithNameOfJoinedTableAsColumnIsRestored` in `tools/dump`.
- **Cost:** None. Such a view was bound already.
