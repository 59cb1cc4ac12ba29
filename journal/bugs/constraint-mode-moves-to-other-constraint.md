# The mode of SET CONSTRAINTS moved to another constraint

- **Found by:** An independent tester who reviewed the fixes of locks (a model).
- **Symptom:** After `SET CONSTRAINTS name IMMEDIATE` and `DROP CONSTRAINT name`, a new deferred key on the same columns was checked at
  once, and a valid migration got 23503.
- **Cause:** Since the fix in `bug-set-constraints-is-forgotten-after-rename.md`, a mode followed its key by definition, which cannot tell
  a rename from a drop and an add.
- **Fix:** After each of the transaction's schema statements, a mode stays only with the key of its name, or of the name that a rename gave.
- **Test:** `sql/mutation/testdata/foreign_key_actions.sql`.
- **Cost:** Two lookups for each named constraint and schema statement.
- **Second case:** Foreign keys have no IDs, so the mode still stayed if one `ALTER TABLE` dropped a key and added another with its name. A statement
  now lists the keys that it adds, and those get no mode. The same test has the case.
