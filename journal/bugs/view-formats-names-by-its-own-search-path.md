# A view formatted names by its own search path

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** `regclass::text`, `to_regclass` and `pg_table_is_visible` in a view ignored the `search_path` of the reader.
- **Cause:** All catalog functions in a view took the path of its definition, which only its literals need.
- **Fix:** They take the reader's path. A literal that is cast to a type such as `regclass` keeps that of the definition.
- **Test:** `pgcatalog/testdata/view_search_path.sql`, compared with PostgreSQL.
- **Cost:** As in PostgreSQL, an existing view that looks up unqualified text now depends on its reader's path.
