# View compares regclass of subquery by readers path

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** a view that compares a subquery's `regclass` column with names, `name IN ('orders', 'items')`, silently gives no rows to a reader with another `search_path`.
- Cause: `IsComparedByName` (pgcatalog/casts.go) recognizes only the cast itself. A subquery's column is plain text, formatted by the reader's path, so `ConvertForEquality` leaves the literals alone. `listComparedLiterals` (catalog/name_literals.go) also needs the cast, so a dump should miss these too (not run). Outside views, such a column `IN ('orders', 'public.k')` misses `k`, as on d01c3c0.
- **Open:** No fix was tried.
- **Test:** `view_compares_regclass_of_subquery_by_readers_path.py` in testing/knownbugs, an expected failure.
