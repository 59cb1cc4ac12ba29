# A restore of a dump renamed a NOT NULL constraint

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** After `CREATE TABLE archive (LIKE orders)`, a dump's round trip renamed `orders_id_not_null` of `orders` to
  `orders_id_not_null1`.
- **Cause:** A dump omits a name of the default form, and the load avoided the names of the tables that came before.
- **Fix:** In a dump, a generated name avoids only those of its own table.
- **Test:** `TestRestoreKeepsNotNullNameThatTwoTablesShare`.
- **Cost:** None.
