# A cast vector lost its lower bound

- **Found by:** The developer of the catalog fixes (a model).
- **Symptom:** `indkey::int2[]` printed `{1,2}`, where PostgreSQL prints `[0:1]={1,2}`. `array_remove`, `array_replace` and `||` gave an array from 1.
- **Cause:** [Only subscripts](vector-subscripts-disagree-across-subquery.md) read the bound of the type.
- **Failed:** The bound as a part of the type. It became 1 beside an ordinary array in `CASE`, `coalesce` or a union, and comparisons ignored it. Refusing those with 0A000 would have broken recursions that 0.2 runs.
- **Fix:** The bound is in the value: one byte after the elements, which readers of elements take for their end. Comparisons and keys include it. Storing such an array gives 0A000, so no format changes.
- **Test:** `vector_bounds.sql` and `TestArrayWithLowerBoundZeroIsNotStored` in `sql/pgcatalog`.
- **Cost:** A statement that stores a vector must slice it, as in `indkey[:]`.
