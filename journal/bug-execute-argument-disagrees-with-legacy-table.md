# An argument of EXECUTE disagrees with a legacy table

- **Found by:** An independent tester of [legacy definitions](bug-go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** In a catalog with both kinds of definitions, a lookup misses a row with a letter of Unicode 16, and a CHECK with `power` refuses its own expression.
- **Open:** Arguments follow the catalog, and the statement follows its table. No fix was tried.
- **Test:** `execute_argument_disagrees_with_legacy_table.py` in testing/knownbugs, an expected failure.
