# A failed ADD CHECK refuses later writes

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** After ADD CHECK has failed while a migration locks the table, its constraint gives 23514 to the migration and to the writers that waited.
- **Cause:** The removal of the constraint [waits for the lock](failed-online-change-removes-lock-of-migration.md). So does that of a unique index.
- **Fix:** Such a violation gives 40001: that of an abandoned constraint, and that of an unfinished index in a transaction that has met a table lock. Cluster version 2 cannot mark a constraint, and treats it like an index. A migration drops abandoned constraints from the tables that it locks, so its retry succeeds.
- **Test:** `TestFailedCheckRefusesNoRowOfMigration`, `TestFailedUniqueIndexReportsNoDuplicateToMigration`.
- **Cost:** A call to meta for each violation of a pending constraint.
- **Rejected:** Accepting the row is unsound, since a builder that only seemed dead can still publish the constraint.
