# A sharded import of empty files succeeded

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Each shard printed "Imported 0 rows", where a single client fails.
- **Cause:** Nothing checked the total.
- **Fix:** Each client does at the end.
- **Test:** `TestShardedImportWithoutRowsFails`.
- **Cost:** None.
