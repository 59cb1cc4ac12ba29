# ANALYZE of two tables deadlocked with a migration

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** ANALYZE waited for a migration of each table in turn, and the second migration got 40P01 when it altered the first table.
- **Cause:** The shared lock of a wait lasted until the statement ended, although each table is committed on its own.
- **Fix:** ANALYZE releases it after each table.
- **Test:** `TestAnalyzeReleasesEachAwaitedTable`.
- **Cost:** None.
