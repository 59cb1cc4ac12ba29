# Array column is reflected as scalar

- **Found by** an independent tester (a model) of clients.
- **Symptom:** `pg_attribute.attndims` is 0 for array columns, so `drizzle-kit pull` silently writes `text()` for a `text[]` column (PostgreSQL: `text().array()`).
- **Cause, from reading:** internal/gateway/sql/pgcatalog/relations.go:48 has the constant `attndims int2 0`; describeAttribute in describe.go never sets it. PostgreSQL has 1 for a table column declared as an array (0 for view columns).
- **Fix:** `attndims` is 1 for such a column.
- **Test:** `column_kinds.sql` in `sql/pgcatalog`. **Cost:** None.
