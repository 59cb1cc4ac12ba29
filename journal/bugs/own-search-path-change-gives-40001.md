# A change of the search path gave 40001

- **Found by:** An independent tester of [the fix for parameters](unnamed-write-stores-wrong-value-after-type-change.md) (a model).
- **Symptom:** A prepared statement failed without any other session if `SET search_path` led it to a column of another type. No release had the bug.
- **Cause:** Every change of types in a transaction without schema changes counted as concurrent.
- **Fix:** [It compares the committed catalog](write-after-own-schema-change-stores-old-parameter-type.md).
- **Test:** `testParameterUnderOtherSearchPath` in `sql/transaction`.
- **Cost:** None of its own.
