# A deferred check panicked after its key had changed its type

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A transaction wrote under a deferred foreign key, dropped the key, converted its columns to `numeric` and added it again.
  `COMMIT` panicked.
- **Cause:** The commit took the new key for the dropped one, and used the queued integers as `numeric` values.
- **Fix:** The statement that drops a key also discards its deferred checks.
- **Rejected:** PostgreSQL's 55006 for any `ALTER TABLE` with pending checks, which would refuse migrations that work.
- **Test:** `TestDeferredChecksEndWithTheirForeignKey`.
- **Cost:** None.
