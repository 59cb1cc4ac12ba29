# A migration loses a write beside a COMMENT of an old gateway

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** A copy and DROP loses the rows that a gateway of d01c3c0 wrote meanwhile in a transaction with COMMENT, ANALYZE, GRANT or ALTER SEQUENCE.
- **Cause:** Those changes keep the table's oldest writable version, and the old gateway declares no write.
- **Fix:** A copy that was read below cluster version 3 is outdated by every new version of the table, except those of the transaction's own `setval`.
- **Test:** `TestMigrationsFollowChangesOfOldGateway`.
- **Cost:** Until `admin upgrade`, another session's COMMENT, ANALYZE, GRANT or `setval` between the copy and the DROP gives 40001.
