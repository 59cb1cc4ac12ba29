# A foreign key's action had the privileges of the caller

- **Found by:** an independent tester of operations (a model).
- **Symptom:** A superuser's `DELETE` evaluated another role's default, whose `setval` moved a sequence back.
- **Cause:** The internal statement kept the session's principal.
- **Fix:** While such a statement runs, the current user is the owner of the child, and the setting `role` cannot change.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** `SET DEFAULT` with `nextval` needs the owner's privilege on that sequence.
