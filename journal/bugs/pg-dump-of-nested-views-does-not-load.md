# The output of pg_dump with nested views did not load

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** CREATE VIEW over another view gave 42501 until the owner of that view had its grants, which pg_dump writes last.
- **Cause:** Binding the new view checked the privileges of the owners of the views that it reads.
- **Fix:** As in PostgreSQL, only a query checks them.
- **Test:** `TestOnlyQueryOfNestedViewNeedsPrivilegesOfItsOwner`.
- **Cost:** None.
