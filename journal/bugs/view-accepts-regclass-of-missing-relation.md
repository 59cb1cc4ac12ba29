# A view accepts the regclass of a missing relation

- **Found by:** The developer of the dump fixes (a model).
- **Symptom:** CREATE VIEW accepts `'missing'::regclass`, and PostgreSQL refuses its dump.
- **Cause:** A name that did not resolve was left to be looked up at each use, and was dumped as a literal, which PostgreSQL resolves at once.
- **Fix:** A dump casts to `text` each literal whose object is missing or is a later view, so PostgreSQL loads it, and looks it up at each use too.
- **Test:** `TestViewWithUnresolvedLiteralIsLoadedByPostgres`.
- **Cost:** None.
- **Failed attempt:** Refusing such a view with 42P01, as PostgreSQL does, kept psql from loading a dump of d01c3c0 whose view names a later one.
