# Ctrl-C of the restore of a dump left a table

- **Found by:** an independent tester of backups (a model).
- **Symptom:** In 9 of 30 interrupts a table remained, and the repetition was refused.
- **Cause:** The `DROP` was recorded only after a success, but a canceled `CREATE` can commit.
- **Fix:** A `CREATE` is awaited after an interrupt. After an unknown outcome the object is dropped, unless its name existed before the restore.
- **Test:** `TestInterruptedRestoreLeavesNoTable`.
- **Cost:** Ctrl-C waits for one statement, for at most a minute.
