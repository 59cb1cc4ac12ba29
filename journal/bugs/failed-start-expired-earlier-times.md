# A failed start expired earlier times

- **Found by:** A review of the archiver (a model).
- **Symptom:** A `backup --continuous` with a shorter `--retain` deleted earlier base backups although it then failed.
- **Cause:** The archiver applied the retention before its first base backup.
- **Fix:** Expiry begins once the stream has a base backup.
- **Test:** `TestFailedStartExpiresNothing`.
- **Cost:** The location needs room for the new base backup first.
