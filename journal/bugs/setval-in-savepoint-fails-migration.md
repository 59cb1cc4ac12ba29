# A migration conflicted with its own setval

- **Found by:** An independent tester of recent planner and sequence fixes (a model).
- **Symptom:** At REPEATABLE READ, `ALTER TABLE`, `setval`, `ROLLBACK TO` and `ALTER TABLE` gave 40001 without another session.
- **Cause:** `setval` had committed a new version of the table, and the second change started from the snapshot's version.
- **Fix:** After each schema statement, a pending change moves onto the versions that the transaction's `setval` calls have committed.
- **Test:** `TestTableChangeFollowsOwnSetvalAtFixedSnapshot`.
- **Cost:** None.
- **Failed attempt:** That alone did not help, since `ROLLBACK TO` also discarded the record of those calls. The record now outlasts it.
