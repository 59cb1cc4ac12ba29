# Subscripts of indkey started at 1

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `array_lower(indkey::int2[], 1)` was 1, and subscripts, slices and `array_position` were off by one.
- **Cause:** Only the vector types start at 0, so a cast lost the bound. The search functions ignored it.
- **Fix:** These functions take the bound from the operand, through its casts.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** None.
- **Remains:** Arrays store no bounds, so the cast value starts at 1 once it is a subquery's column, and prints without `[0:1]=`.
