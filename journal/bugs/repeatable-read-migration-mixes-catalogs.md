# A REPEATABLE READ migration mixed two catalogs

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** After a schema change and a DELETE of a parent, a rewrite committed an empty table, and a unique index was built
  over a duplicate.
- **Cause:** The foreign key check runs at a newer snapshot, and rebased the uncommitted schema changes onto its catalog. The
  return to the old snapshot left them there, so the next change read a newer table version at the old snapshot and passed the
  version check.
- **Fix:** `restoreSnapshot` loads the catalog of the restored snapshot like any other, which rebases the changes back.
- **Test:** `TestConcurrentSchemaChanges` in `sql/transaction`: "a key check leaves the transaction's catalog".
- **Cost:** None, unless the catalog has changed: then one more rebase.
