# Unsupported statements were called invalid

- **Found by:** An independent tester of queries (a model).
- **Symptom:** Twelve statements that PostgreSQL runs gave class 42 errors, such as an aggregate in the arguments of `generate_series`.
- **Cause:** Each unsupported construct fell into the branch for a similar invalid one.
- **Fix:** Each gives 0A000 and names the construct. None gained support.
- **Test:** `testUnsupportedConstructs` in `sql/session`.
- **Cost:** None.
