# Rails schema extension is refused

- **Found by** an independent tester (a model) of clients.
- **Symptom:** `enable_extension "plpgsql"`, the first statement of the schema.rb that ActiveRecord dumps from PostgreSQL, gives 0A000, and `extension_enabled?` gives 42P01 (pg_available_extensions), not 0A000.
- **Cause, from reading:** the list of extensions at internal/gateway/sql/ddl/database.go:39; pgcatalog knows no pg_available_extensions.
- **Fix:** `plpgsql` counts as installed, and `pg_available_extensions` exists. **Cost:** None.
- **Test:** `client_migrations.sql` in `sql/ddl`.
