# The search path ignored information_schema and a listed pg_catalog

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** With `search_path = information_schema, public`, the name `tables` gave 42P01 or a table of `public`. `current_schema` and `current_schemas` omitted both system schemas.
- **Cause:** The path kept only the schemas that the catalog stores.
- **Fix:** It also keeps the listed system schemas. A relation of `information_schema` hides those of later schemas, a view stores its name qualified, and both functions read that path.
- **Test:** `system_search_path.sql` in sql/pgcatalog.
- **Cost:** None.
