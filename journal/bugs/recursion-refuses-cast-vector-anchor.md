# A recursion refused a cast vector as its anchor

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** A recursion that starts with `indkey::int2[]` and continues with another array gave 42804. d01c3c0 runs it.
- **Cause:** The lower bound is part of the type, and the types of the anchor and of the union must be equal.
- **Fix:** `array_remove` and the like [keep the bound](vector-cast-loses-lower-bound.md). If the recursive term still gives an array from 1,
  the anchor starts at 1 too, as in any union, and the term is bound again.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** Such a term is bound once more for each such column.
