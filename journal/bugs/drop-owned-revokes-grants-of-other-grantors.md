# DROP OWNED revoked what its user could not revoke

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** Any member of a group could remove what a superuser had granted to the group.
- **Cause:** Every grant to the role was removed, with no check of the user.
- **Fix:** A grant on an object is removed only for its owner or a superuser, and that on the database only for a superuser. PostgreSQL's warning about the others is not sent.
- **Test:** `owned_by_member.sql`, compared with PostgreSQL.
- **Cost:** None.
