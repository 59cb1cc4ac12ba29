# A backup failed beside TRUNCATE RESTART IDENTITY

- **Found by** an independent tester of backups (a model).
- **Symptom.** Every backup of 400 tables gave 40001 while one of them was truncated ten times a second.
- **Cause.** A backup had to fail if a counter was deleted after its snapshot.
- **Fix.** From cluster version 3 meta keeps such a counter, and the backup reads it.
- **Test.** `TestBackupBesideRestartsOfIdentity`.
- **Cost.** None beyond that of [the retired counters](dropped-sequence-repeats-values.md).
