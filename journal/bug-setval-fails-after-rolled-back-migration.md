# setval fails after a migration that was rolled back

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** At REPEATABLE READ, a second `setval` with a query of a table gives 40001 if another session's migration was open at the snapshot. d01c3c0 succeeds.
- **Open:** The version from the transaction's own first `setval` is taken for that migration's commit. No fix was tried.
- **Test:** `setval_fails_after_rolled_back_migration.py` in testing/knownbugs, an expected failure.
