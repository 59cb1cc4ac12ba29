# ANALYZE failed an open migration

- **Found by:** An independent tester of clients (a model).
- It is the bug that a tester of the core [found at the same time](analyze-removes-table-lock-of-migration.md), with the same fix, test and cost.
