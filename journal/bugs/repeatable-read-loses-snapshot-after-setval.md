# REPEATABLE READ lost its snapshot

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After ALTER TABLE and `setval`, a DELETE of a parent row always gave 40001. After ROLLBACK TO, the transaction read a later snapshot.
- **Cause:** A foreign key's check takes a new snapshot, and then rebased the schema changes onto the old catalog, which lacks the version from `setval`. Any error in loading a catalog also dropped the snapshot.
- **Fix:** The return restores the saved schema. A fixed snapshot stays pinned after such an error.
- **Test:** `TestSnapshotSurvivesForeignKeyCheckAfterSetval` in `sql/transaction`. With the first part of the fix, no other way to that error is known, so the second has no test of its own.
- **Cost:** None.
