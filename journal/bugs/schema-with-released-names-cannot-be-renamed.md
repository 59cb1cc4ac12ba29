# A schema with a table and an enum of one name could not be renamed

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** `ALTER SCHEMA ... RENAME` gave 42710 for a pair that d01c3c0 had accepted.
- **Cause:** The members move one at a time, and the check of new names refused the second.
- **Fix:** The rename of a schema skips that check, since its destination is empty.
- **Test:** `TestMigrationsFollowChangesOfOldGateway`.
- **Cost:** None.
