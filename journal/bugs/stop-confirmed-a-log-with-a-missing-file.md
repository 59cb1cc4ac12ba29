# A stop confirmed a log with a missing file

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** `backup stop` and a repeated start succeeded although a log file after the base backup had been deleted.
- **Cause:** They read only the last log file and the base backup.
- **Fix:** They list the log files between the two. They do not read the data files.
- **Test:** `TestStartDoesNotConfirmALogWithAMissingFile`.
- **Cost:** One listing for each 10,000 log files, in parallel.
