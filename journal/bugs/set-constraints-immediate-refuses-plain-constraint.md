# SET CONSTRAINTS IMMEDIATE refused a constraint that is not deferrable

- **Found by:** An independent tester of the core (a model).
- **Symptom:** It gave 42809, or 42704 for a CHECK constraint. PostgreSQL accepts both.
- **Cause:** Both modes required a deferrable foreign key.
- **Fix:** Only DEFERRED does.
- **Test:** `sql/mutation/testdata/constraints.sql`.
- **Cost:** None.
