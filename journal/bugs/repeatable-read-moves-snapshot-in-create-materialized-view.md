# CREATE MATERIALIZED VIEW gave a transaction two snapshots

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** As the first statement at `REPEATABLE READ` or `SERIALIZABLE`, it filled the view from an earlier snapshot than later
  statements read.
- **Cause:** Its query opened before the lock of its source, which renews the snapshot.
- **Fix:** That of [the stale columns](materialized-view-keeps-columns-from-before-migration.md).
- **Test:** The same.
- **Cost:** None.
