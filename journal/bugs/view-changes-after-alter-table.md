# A view changed after ALTER TABLE

- **Found by:** an independent tester of transactions (a model).
- **How it showed:** After `DROP COLUMN`, a column alias meant the next column. `to_json(t)` kept old columns. After `DROP CONSTRAINT t_pkey`, a view that grouped by that key gave 42803.
- **Cause:** Dropped columns were omitted before aliases were applied by position. A whole row was built from the recorded columns. No dependency on a key was recorded.
- **Fix:** A dropped column keeps its position as NULL, and a whole row has the relation's current columns. Dropping a primary key binds the table's views again, which also covers existing ones, and gives 2BP01 or cascades.
- **Test:** `ddl/testdata/views.sql`, which is compared with PostgreSQL.
- **Cost:** As in PostgreSQL, column aliases on a table no longer name the keys of `to_json(alias)`.
