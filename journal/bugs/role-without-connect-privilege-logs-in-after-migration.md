# Roles that could not connect to the source could log in to Ordex

- **Found by:** An independent tester of migration (a model).
- **Symptom:** Roles without `CONNECT`, or with `CONNECTION LIMIT 0`, were copied with `LOGIN` and their passwords.
- **Cause:** The query of the roles read only `rolcanlogin`.
- **Fix:** Such a role gets `NOLOGIN` and a note. Any other connection limit gets a note.
- **Test:** `TestRolesGainNoPrivileges`.
- **Cost:** None.
