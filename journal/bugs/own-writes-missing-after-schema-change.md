# A transaction missed its own writes after a schema change

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** At READ COMMITTED, after a concurrent CREATE INDEX or rewrite, inserted rows were missing, deleted rows returned,
  and statements gave XX000 or 23503.
- **Cause:** The next statement took the new catalog, whose indexes lack the transaction's writes. Only the commit compared table
  versions.
- **Fix:** `loadCatalog` makes the commit's comparison at each change of snapshot, and gives 40001. ANALYZE and GRANT keep older
  versions writable, and so pass.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a transaction does not miss its earlier writes".
- **Cost:** One catalog lookup for each written table and statement. The transaction could not have committed anyway.
