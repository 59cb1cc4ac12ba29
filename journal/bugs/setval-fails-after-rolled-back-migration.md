# setval fails after a migration that was rolled back

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** At REPEATABLE READ, a second `setval` with a query of a table gives 40001 if another session's migration was open at the snapshot. d01c3c0 succeeds.
- **Cause:** The version from the transaction's own first `setval` was taken for that migration's commit.
- **Fix:** The comparison skips the versions of the transaction's own `setval` calls.
- **Test:** `TestRepeatedSetvalIgnoresRolledBackMigration`.
- **Cost:** A `READ COMMITTED` transaction also keeps a record of each `setval`.
