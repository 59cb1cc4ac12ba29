# SET ROLE followed its name to another role

- **Found by:** An independent tester of clients (a model).
- **Symptom:** After `ALTER ROLE ... RENAME`, a session with `SET ROLE` lost its privileges, and then got those of the role that took the
  name.
- **Cause:** The session resolved the text of the setting again for each catalog.
- **Fix:** The setting keeps the ID that `SET ROLE` or the login found.
- **Test:** `TestSetRoleKeepsItsRoleThroughRenames`.
- **Cost:** None.
