# A default of the setting role could remove all privileges

- **Found by:** an earlier independent check (a model).
- **Symptom:** After `ALTER ROLE a SET role = b`, where a is no member of b, the sessions of a had no privilege.
- **Cause:** The default was applied unchecked, and was then treated like a role that is revoked during a session.
- **Fix:** A login ignores such a default of the role or the database. PostgreSQL does so too, but with a warning.
- **Test:** `TestRolesLogInAndStayApart`.
- **Cost:** None.
