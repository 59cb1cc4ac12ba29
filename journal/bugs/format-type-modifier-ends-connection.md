# format_type ended the connection

- **Found by:** An independent tester with test suites (a model).
- **Symptom:** `format_type(23, 8)` made the session panic. So did `to_regclass()` without an argument.
- **Cause:** Any other type with a modifier was formatted as a timestamp. A lookup without arguments resolved.
- **Fix:** A type without modifiers ignores one, and the call gives 42883. 489 queries with extreme arguments of the catalog functions found no other panic.
- **Test:** `pgcatalog/testdata/catalogs.sql`.
- **Cost:** None.
