# A cast to regclass needed no USAGE on the schema

- **Found by:** An independent tester of operations (a model).
- **Symptom:** `'payroll.salaries'::regclass` succeeded for a role without USAGE.
- **Cause:** The users of a plan share its lookup, which checked no privilege.
- **Fix:** Each execution checks the session's role. A view's literal is checked when the view is defined.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None.
