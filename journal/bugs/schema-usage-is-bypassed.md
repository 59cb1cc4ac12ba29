# A role without USAGE on a schema could use its members

- **Found by:** an independent tester of operations (a model). An earlier check had found the cast to an enum.
- **Symptom:** After `REVOKE USAGE`, the role read a table through a new view, called `setval`, cast to an enum, and dropped or moved a table that it owned there.
- **Cause:** Only the relations of a query, and some tables of schema statements, were checked.
- **Fix:** Definitions of views and defaults, type names, sequence functions with a name and all schema statements check the schema. A cached plan records the check. The search path omits schemas that the user may not use, as in PostgreSQL.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** An unqualified name in such a schema gives 42P01 in place of 42501.
