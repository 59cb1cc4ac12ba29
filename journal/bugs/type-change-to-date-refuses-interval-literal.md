# A change from timestamp to date refused an interval literal

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ALTER COLUMN ... TYPE date` got 42725 for a `CHECK` with `starts_at + '1 hour'`.
- **Cause:** The constraint is stored as text, and its operator is ambiguous with the new type.
- **Fix:** The operands of an operator or function that no longer binds get the casts that were implicit. So `length(code)` also survives a change from `varchar` to `integer`, as in PostgreSQL.
- **Test:** `converted_literals.sql`.
- **Cost:** None.
