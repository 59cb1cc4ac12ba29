# A view accepts the regclass of a missing relation

- **Found by:** The developer of the dump fixes (a model).
- **Symptom:** CREATE VIEW accepts `'missing'::regclass`, and PostgreSQL refuses its dump.
- **Cause:** A name that did not resolve was left to be looked up at each use, and was dumped as a literal, which PostgreSQL resolves at once.
- **Fix:** CREATE VIEW gives 42P01, also for the argument of a function such as `pg_relation_size`, except under `ordex.dump_mode`. Stored views open as before. A dump casts to `text` each literal whose object is missing or is a later view, so PostgreSQL loads it, and looks it up at each use too.
- **Test:** `TestViewWithUnresolvedLiteralIsLoadedByPostgres` and `pgcatalog/testdata/view_search_path.sql`.
- **Cost:** psql loads a dump of d01c3c0 with such a view only after `SET ordex.dump_mode = on`, which the upgrade steps already name. `ordex restore` sets it.
