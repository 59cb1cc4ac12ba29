# A former owner kept its privileges

- **Found by:** an independent tester of operations (a model).
- **Symptom:** After `OWNER TO` or `REASSIGN OWNED`, a former owner that a `GRANT` had named still read and truncated the table.
- **Cause:** An owner's privileges are implicit, so the explicit grant was stored separately and stayed.
- **Fix:** A change of owner removes the former owner's grant, also from the table's sequences. A comparison with PostgreSQL also showed that a role could give a table to one without `CREATE` on the schema, and give a schema away without `CREATE` on the database. Both are now refused.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** None. Grants that earlier changes left behind stay.
