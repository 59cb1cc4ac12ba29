# ANALYZE removed the table lock of a migration

- **Found by:** Independent testers of the core and of clients (models).
- **Symptom:** After ANALYZE, COMMENT or setval in another session, writers no longer waited for an open migration, and it failed
  with 40001.
- **Cause:** A change that needs no lock of its own stored a new version of the table, without the fence.
- **Fix:** Every statement that changes a descriptor, and each step of an online build, waits while another transaction has locked
  the table. A standalone statement is retried if the holder has changed its tables.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "other changes of a table wait for a migration".
- **Cost:** These statements wait. PostgreSQL's setval does not, but here the position of a column's sequence is in the table's
  descriptor.
