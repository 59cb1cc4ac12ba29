# A view resolved a list of names by its reader's search path

- **Found by:** An independent reviewer of the fixes (a model).
- **Symptom:** With `ARRAY['orders']::regclass[]` or `x::regclass IN ('orders')`, a reader with another `search_path` got other rows, or 42P01. b9c01b9 caused it.
- **Cause:** Only a literal that was cast directly kept the path of the definition. An ARRAY constructor made text of its elements, and a comparison took the literal as the formatted name.
- **Fix:** Each element of the constructor is cast by itself. A literal in `IN`, `=`, `<>`, `IS DISTINCT FROM` or `CASE` is looked up in the path of the definition, and then formatted like the other operand. That also makes `IN ('public.orders')` match outside views. `LIKE` and `ANY` with a literal, which PostgreSQL refuses, compare the name in the path of the definition.
- **Test:** `pgcatalog/testdata/view_name_lists.sql` and `TestComparedNameInViewIgnoresSearchPathOfReader`.
- **Cost:** As in PostgreSQL, a new view depends on the relations in such a constructor.
- **Rejected:** Formatting the other operand in the path of the definition for equality too. A group key with the reader's format would replace it in HAVING.
