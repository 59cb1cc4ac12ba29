# One unreadable file failed the whole list of backups

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** S3 answered 403 for the segments of an old backup, as it does in cold storage. `backup list` printed only that error, although a later backup was restorable.
- **Cause:** Since the list verifies the files, it returned at the first error that was no damage.
- **Fix:** If the location still responds, it omits what needs the file, with a warning.
- **Test:** `TestListContinuesAfterAnUnreadableFile`.
- **Cost:** One listing for each such file.
