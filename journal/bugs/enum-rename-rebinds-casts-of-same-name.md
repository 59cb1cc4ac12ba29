# Renaming an enum redirected the casts to another

- **Found by:** An independent tester of dumps (a model).
- **Symptom:** With two enums of one name in a table, renaming one made every insert and the restore fail with 42883.
- **Cause:** A name without a schema matched an enum of any schema. `DROP TYPE ... CASCADE` so also dropped the constraints that named the other.
- **Fix:** One function resolves a stored name as the binder does. After a rename, or a change or drop of a column, each cast is rewritten to name the enum that it named before.
- **Test:** `TestCastsKeepTheirEnum`.
- **Cost:** None.
