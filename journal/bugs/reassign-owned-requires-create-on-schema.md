# REASSIGN OWNED required CREATE on each schema

- **Found by:** an independent tester of privileges and dumps (a model).
- **Symptom:** A role that is no superuser got 42501 where PostgreSQL succeeds.
- **Cause:** 3103df3 applied the check of `ALTER ... OWNER TO` to `REASSIGN OWNED` too.
- **Fix:** Only the transfer of a schema is checked.
- **Test:** `owned_by_member.sql`, compared with PostgreSQL.
- **Cost:** None.
