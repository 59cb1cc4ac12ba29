# A cached plan redirected another role's catalog query

- **Found by:** An independent tester of queries (a model).
- **Symptom:** A role created `public.pg_roles` and queried it with `search_path = public, pg_catalog`. The same text then read that view,
  and ran its functions, in a superuser's session.
- **Cause:** The cache compared `Catalog.SearchPath`, which omits the position of `pg_catalog`.
- **Fix:** The catalog says what binding reads of it (`NameScope`), and the cache compares that.
- **Test:** `TestCachedPlanEqualsNewPlan`.
- **Cost:** None.
