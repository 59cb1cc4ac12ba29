# A cast vector prints without its lower bound

- **Found by:** The developer of the catalog fixes (a model).
- **Symptom:** `indkey::int2[]` prints `{1,2}`, where PostgreSQL prints `[0:1]={1,2}`.
- **Open:** [Its subscripts are right](bug-vector-subscripts-disagree-across-subquery.md). The text was left, since clients of d01c3c0 may parse it.
- **Test:** `vector_cast_loses_lower_bound.py` in testing/knownbugs, an expected failure.
