# DROP OWNED left default and database privileges

- **Found by:** an independent tester of operations (a model).
- **Symptom:** The role could read every later table, and create schemas.
- **Cause:** Both are stored in roles, and `dropOwned` visited only the grants of entries.
- **Fix:** It also clears `CREATE` on the database, and the default privileges that the role gives or gets.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL. `TestRolesLogInAndStayApart` covers the database.
- **Cost:** None.
