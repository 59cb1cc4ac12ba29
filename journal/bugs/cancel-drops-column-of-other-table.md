# Canceling a migration dropped a column of another table

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** A table that only Ordex had lost its column of a migrated enum.
- **Cause:** `cancel` dropped types with `CASCADE`.
- **Fix:** It first tries each drop without. A type with dependents stays, and any other cascade is reported.
- **Test:** `TestCancelKeepsTypeOfOtherTable`.
- **Cost:** A savepoint for each object.
