# A dump broke the names in a view with another search path

- **Found by:** An independent reviewer of the fixes (a model).
- **Symptom:** A restored view with `pg_relation_size('orders')`, an index as `regclass`, a `regtype` or a `regclass[]` failed, or named an object of `public`. PostgreSQL refused a `regrole` literal.
- **Cause:** The text of a view qualified only casts of a table, view or sequence to `regclass`.
- **Fix:** It qualifies each of these literals, the elements of arrays, and literals that are tested for equality with such a cast. The dump casts a `regrole` literal to text first.
- **Test:** `TestNamesInViewOfOtherSearchPathAreRestored`, which also loads the dump into PostgreSQL.
- **Cost:** None.
