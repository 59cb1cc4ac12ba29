# A restore at the first listed time lacked commits

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** A restore at exactly the time of a base backup lacked the commits of the round trip before it.
- **Cause:** The base backup was dated by a call that followed its snapshot, and a restore at that time ignored the log.
- **Fix:** The base backup exports the timestamp that meta returns with the time. A restore at that time searches the log too, which repairs
  the archives of 0.4.
- **Rejected:** Dating it before the snapshot would include later commits.
- **Test:** `TestFirstListedTimeHasAllAcknowledgedCommits`.
- **Cost:** Two calls to meta for each base backup.
