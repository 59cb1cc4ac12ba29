# A view lost the relation of a regclass literal

- **Found by:** `TestRandomSchemasAreRestored`.
- **Symptom:** After a rename, a view with `'orders'::regclass` failed, and PostgreSQL refused its dump.
- **Cause:** The view looked the name up at each use, under its own search path, which a dump does not keep.
- **Fix:** A new view depends on the table, view or sequence, as for `nextval`. The dump of an existing view qualifies the name.
- **Test:** `TestUnusualDefinitionsAreRestored`.
- **Cost:** As in PostgreSQL, dropping that relation needs `CASCADE`. Names of indexes, and `regtype`, are still looked up at each use.
