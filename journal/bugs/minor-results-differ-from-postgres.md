# Rare statements gave other results than in PostgreSQL

- **Found by** an independent tester of test suites (a model).
- **How it showed:** ten cases, among them `to_char(..., 'TZ')` in a numeric zone, `JSON_OBJECT` with a jsonb value, `"char"::integer`, `concat` of a `regclass`, `width_bucket` with subnormal bounds, a NaN frame offset, the name of `ARRAY(subquery)`, and READ ONLY after RELEASE.
- **Cause:** each was a rule of PostgreSQL that had not been implemented.
- **Fix:** each case follows PostgreSQL. Giving `JSON_OBJECT` the type jsonb and `ARRAY(subquery)` its name everywhere broke [stored definitions](upgrade-breaks-stored-expressions.md), so [legacy definitions](go-unicode-rules-differ-from-postgres.md) keep the former ones. So does a statement or definition that binds only with those: without that, the dump of a legacy view failed its own check. The cases of `row_to_json` and of constraint names were fixed with other bugs.
- **Test:** `session/testdata/rare_values.sql` and `setting_resets.sql`.
- **Cost:** an index on a cast between `"char"` and `integer`, or on `width_bucket` with subnormal values, held wrong values, and needs `admin check`.
