# An index with a comparison of rows got a false 42P17

- **Found by:** An independent tester of the core (a model). Release 0.4 has it too.
- **Symptom:** `CREATE INDEX ... WHERE (day, created_at) <= ('2024-01-02', '2024-01-02 12:00+00')` was refused as not immutable.
- **Cause:** The test for a conversion of time zones took all fields of both rows as compared with each other.
- **Fix:** It tests each pair.
- **Test:** `stored_expressions.sql` in sql/ddl.
- **Cost:** None.
