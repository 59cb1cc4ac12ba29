# Subscripts of a cast vector disagreed across a subquery

- **Found by:** An independent tester of recent planner and catalog fixes (a model).
- **Symptom:** With `indkey::int2[]` and its `generate_subscripts` as columns of a subquery, `keys[subscript]` was one position off. A regression from `bug-vector-subscripts-start-at-one.md`.
- **Cause:** The lower bound was read from the cast expression, which a subquery's column hides.
- **Fix:** The result type of the cast has the bound. A vector can also be sliced.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** None.
- **Remains:** See `bug-vector-cast-loses-lower-bound.md`.
