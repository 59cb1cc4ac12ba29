# A migration loses a write beside a COMMENT of an old gateway

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** A copy and DROP loses the rows that a gateway of d01c3c0 wrote meanwhile in a transaction with COMMENT, ANALYZE, GRANT or ALTER SEQUENCE.
- **Open:** Those changes keep the table's oldest writable version, and the old gateway declares no write. Left to try: below cluster version 3, count every new version except those of the transaction's own `setval`.
- **Test:** `migration_loses_write_beside_comment_of_released_gateway.py` in testing/knownbugs, an expected failure.
