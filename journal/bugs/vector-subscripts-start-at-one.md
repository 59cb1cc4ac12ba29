# Subscripts of indkey started at 1

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `array_lower(indkey::int2[], 1)` was 1, and subscripts, slices and `array_position` were off by one.
- **Cause:** Only the vector types start at 0, so a cast lost the bound. The search functions ignored it.
- **Fix:** These functions take the bound from the operand. See also `bug-vector-subscripts-disagree-across-subquery.md`.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** None.
