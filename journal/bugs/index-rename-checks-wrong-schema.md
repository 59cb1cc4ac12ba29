# Renaming an index checked the wrong schema

- **Found by:** an independent tester in the role of a user (a model).
- **How it showed:** `ALTER INDEX ... RENAME` in another schema gave 42P07 if `public` had the new name.
- **Cause:** The name was looked up without the table's schema.
- **Fix:** It is looked up in that schema.
- **Test:** `ddl/testdata/schemas.sql`.
- **Cost:** None.
