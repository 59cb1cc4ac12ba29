# Default privileges missed the sequences of columns

- **Found by:** An independent tester of clients (a model).
- **Symptom:** After `ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES`, `nextval` and `currval` of a later serial or identity column gave
  42501.
- **Cause:** Defaults were applied only for the kind of the created entry.
- **Fix:** Each sequence that a statement adds to a column gets the defaults of the table's owner, except in a dump.
- **Test:** `default_privileges.sql`.
- **Cost:** None.
