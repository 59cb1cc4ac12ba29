# Two cascades moved one row twice

- **Found by:** An independent tester of writes (a model).
- **Symptom:** With two foreign keys that share a column, `UPDATE tenants SET id = id - 1` moved the second tenant's row to the
  first.
- **Cause:** Each constraint's batch runs whole, so the second matched the rows that the first had just moved onto a reused key.
- **Fix:** If the statement reuses a key, the queue tracks the rows that actions have changed, by primary key. An action leaves a
  row alone rather than overwrite a column that an action for another parent row has set.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`.
- **Cost:** An update of referenced keys sorts them once. With reuse, each cascaded row takes about 150 bytes until the statement
  ends.
- **Rejected:** PostgreSQL's order, key by key, needs a statement for each key. Dropping the keys that an earlier action has
  written would strand the children that only the second constraint covers.
