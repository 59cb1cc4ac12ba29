# A restore under a new name broke qualified definitions

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After `restore --table orders --as copy`, a CHECK with `orders.total` failed every write with 42P01. With such a CHECK or index, a later dump did not restore.
- **Cause:** The restore renamed the table without the rewrite of qualifiers that ALTER TABLE RENAME does.
- **Fix:** It does that rewrite. Renaming the table repairs an earlier copy.
- **Test:** `TestRenamedTableKeepsDefinitionsWithQualifiedColumns`.
- **Cost:** None.
