# A view's nextval of text skipped the check of the schema

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A reader without USAGE took values through `nextval('h.q'::text)` in a view.
- **Cause:** The name was resolved when the view was defined, like a `regclass`.
- **Fix:** As in PostgreSQL, each execution resolves and checks it. The text is stored with a cast to `regclass`, which d01c3c0 binds too.
- **Test:** `session/testdata/revoked_privileges.sql`, which is compared with PostgreSQL.
- **Cost:** Such a view no longer follows a rename of the sequence, or prevents its drop. Existing views and defaults keep their sequence.
