# The owner of a schema could not drop its objects

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** DROP of another role's table, view, sequence or type in one's own schema gave 42501, unlike in PostgreSQL.
- **Cause:** DROP resolved its targets as ALTER does.
- **Fix:** DROP, also of an index, accepts the owner of the schema.
- **Test:** `schema_owner.sql` in `sql/session`.
- **Cost:** None.
