# A cast vector lost its lower bound

- **Found by:** The developer of the catalog fixes (a model).
- **Symptom:** `indkey::int2[]` printed `{1,2}`, where PostgreSQL prints `[0:1]={1,2}`. `array_remove`, `array_replace` and `||` gave an array from 1.
- **Cause:** [Only subscripts](bug-vector-subscripts-disagree-across-subquery.md) read the bound of the type.
- **Fix:** The text and binary forms have the bound, and those functions keep that of their first array.
- **Test:** `reflection.sql` in `sql/pgcatalog`.
- **Cost:** The text differs from that of d01c3c0, and Ordex refuses it as input (0A000), like any array with another lower bound than 1.
- **Remains:** The bound is part of the type and not of the value. So it becomes 1 beside an ordinary array or NULL in `CASE`, `coalesce` or a union, and
  when stored, it stays 0 if `||` extends an empty or NULL vector, and comparisons ignore it. A bound in the value would change the stored format of
  arrays, and was not tried. `vector_cast_loses_lower_bound.py` in testing/knownbugs is the expected failure.
