# A view compared a subquery's regclass column by its reader's search path

- **Found by:** An independent tester of [the fix for lists of names](view-resolves-name-list-by-readers-search-path.md) (a model).
- **Symptom:** With `name IN ('orders', 'items')`, where `name` is a `regclass` column of a subquery, a reader with another `search_path` got no rows. No release had the bug. In any query, `IN ('public.orders')` missed that table.
- **Cause:** Such a value is the text of the name in the reader's path, and only the cast itself was recognized as a `regclass`. Conversely, a further cast to text was not noticed, so `x::regclass::text = 'ORDERS'` matched.
- **Fix:** The binder keeps the identifier type of a column through subqueries, views, set operations, `CASE` and `coalesce`, until a cast to text. The text of a view qualifies the literals that are tested for equality with such a column.
- **Test:** `pgcatalog/testdata/view_name_lists.sql`, `TestComparedNameInViewIgnoresSearchPathOfReader` and `TestNamesInViewOfOtherSearchPathAreRestored`.
- **Cost:** Formatting binds a view with another search path if it has a quoted literal, and reads a view or mentions `regclass` or `regtype`.
