# An upgrade broke stored constraints and views

- **Found by** an independent tester of fixes to the tools (a model), before a release had the bug.
- **How it showed:** a CHECK of d01c3c0 with `[\w-_]` failed every insert with 2201B. Constraints and views that use `JSON_OBJECT` of a jsonb value as json failed with 42883 or 42804.
- **Cause:** definitions are stored as text. e0f1864 parsed bracket expressions as strictly as PostgreSQL, and changed the type of JSON constructors and the name of `ARRAY(subquery)`. fd9f1a5 refused three kinds of zone name.
- **Fix:** patterns are read as before, except for the three forms that Go took for literal text. The type and the name are as before; keeping them for stored text alone would still break old dumps. `posixrules` is America/New_York, `right/NAME` is `NAME`, and `localtime` is the host's zone, since UTC would silently change results on other hosts.
- **Test:** `TestStoredExpressionsKeepTheirResults` and `TestZonesIgnoreHostAndLetterCase`. 4,000 random patterns had the same outcomes as on d01c3c0.
- **Cost:** [two differences](minor-results-differ-from-postgres.md) from PostgreSQL came back until each definition got its own rules, some patterns that it refuses are accepted, and machines must agree on `localtime` if an index uses it.
