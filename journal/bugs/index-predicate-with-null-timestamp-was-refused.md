# An index predicate with `NULL::timestamp` was refused

- **Found by:** An independent tester of schema changes (a model).
- **Symptom:** `WHERE created_at > NULL::timestamp` on a `timestamptz` got 42P17. PostgreSQL accepts it.
- **Cause:** The types alone decided whether an operation reads the time zone.
- **Fix:** A NULL constant converts nothing.
- **Test:** The last statements of `indexes.sql`.
- **Cost:** None.
