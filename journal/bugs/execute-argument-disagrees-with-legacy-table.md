# An argument of EXECUTE disagrees with a legacy table

- **Found by:** An independent tester of [legacy definitions](go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** In a catalog with both kinds of definitions, a lookup misses a row with a letter of Unicode 16, and a CHECK with `power` refuses its own expression.
- **Cause:** Arguments followed the catalog, and the statement followed its table.
- **Fix:** A plan records its variants of the functions, and the arguments are bound with those.
- **Test:** `TestArgumentOfExecuteFollowsTableOfStatement`.
- **Cost:** An EXECUTE with such a function in an argument looks its plan up twice. Not timed.
