# has_table_privilege read the role name as SQL

- **Found by:** `TestRandomSchemasAreRestored`.
- **Symptom:** `has_table_privilege('Readers', ...)` answered for the role `readers`, or failed. So did the form without a role for such a user.
- **Cause:** The name went through the cast to `regrole`.
- **Fix:** It is quoted first, in all three functions.
- **Test:** `session/testdata/privileges.sql`.
- **Cost:** None.
