# A statement in the layout of an old dump got that release's meaning

- **Found by:** An independent tester of definitions (a model).
- **Symptom:** In psql, a hand-written `DEFAULT ('now')` with the indentation of a dump of 0.2 read the clock at each use.
- **Cause:** Those dumps set nothing in the session, and psql does not send their first line, so the gateway recognized them by their
  layout.
- **Fix:** Only `ordex.dump_mode` and `ordex.legacy_definitions` select an earlier meaning. `ordex restore` sets both.
- **Test:** `TestLayoutOfOldDumpHasNoMeaning`.
- **Cost:** psql needs the two settings for a dump of 0.1 or 0.2. Without them, `'now'` gets the time of the load, and names or keys that
  PostgreSQL refuses give errors.
