# The privilege functions did not know PUBLIC and the system objects

- **Found by:** An independent tester of clients (a model). The developer found the last three symptoms in variants.
- **Symptom:** The role `public` gave 42704, `information_schema` 3F000, its views 42P01 and `pg_class` NULL. An index gave NULL, a superuser
  had no `CREATE` on `pg_catalog`, and `WITH GRANT OPTION` gave 22023.
- **Cause:** The functions looked for a stored role and a stored entry, which none of these is.
- **Fix:** `public`, and an OID of no role, have what was granted to PUBLIC. A system object belongs to the administrator, and PUBLIC has `USAGE` or `SELECT` on it.
  An index belongs to the owner of its table. Only an owner has the grant option.
- **Test:** `pgcatalog/testdata/privilege_functions.sql`.
- **Cost:** None.
