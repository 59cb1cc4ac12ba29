# A stop confirmed a log with a missing file

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** `backup stop` and a repeated start succeeded although a log file after the base backup had been deleted.
- **Cause:** They read only the last log file and the base backup.
- **Fix:** They [read every file](stop-confirms-archive-with-missing-segment.md) between the two.
- **Test:** `TestStartDoesNotConfirmALogWithAMissingFile`.
- **Cost:** That of the linked fix.
