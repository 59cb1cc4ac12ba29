# A backup to s3://bucket//path was not found

- **Found by:** an independent tester of backups (a model).
- **Symptom:** On MinIO the backup succeeded, and the restore found none.
- **Cause:** MinIO drops the leading slash of a key, but not that of a listing's prefix.
- **Fix:** An empty listing is repeated without the slash. Removing it from all keys was rejected, because it would hide backups on a server that keeps it.
- **Test:** `TestListFindsKeysWithOrWithoutLeadingSlash`.
- **Cost:** None.
