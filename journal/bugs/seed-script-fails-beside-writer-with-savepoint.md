# A seed script fails beside a writer with a savepoint

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** `TRUNCATE ... RESTART IDENTITY` and `setval` to the maximum give 40001 after 5 s beside a transaction that inserted under a savepoint.
- **Cause:** Such a writer reported no table, since ROLLBACK TO could let it commit, and so counted as a user.
- **Fix:** [Meta orders a reset with the users of its sequence](sequence-resync-misses-commit-in-flight.md), so the `setval` waits neither for such a writer nor for a user that waits for a table. At cluster version 2, a writer that undoes a reported write checks, before its commit, that no other transaction has changed or locked both that table and its sequence.
- **Test:** `TestSetvalBesideTableLockFollowsOpenUsers`, `TestSetvalAtVersion2FailsBesideUserThatCanCommit`.
- **Cost:** At cluster version 2, one more snapshot call for the commit of such a writer.
- **Failed attempt:** Reporting the tables at RELEASE left the error beside a savepoint that is never released.
