# A restore from a live S3 archive failed

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** A restore failed at random with "the object was replaced while it was read". A review also found that status 409 failed a
  conditional write, and that a server could ignore `If-None-Match` unnoticed.
- **Cause:** A read sent `HEAD` and then `GET`, and the archiver replaces `head` each second. The other two cases were not handled.
- **Fix:** A whole file is read with one `GET`. A conflict is retried. A start creates the location's marker again, which must fail.
- **Rejected:** Repeating both requests never ends once they are a second apart.
- **Test:** `TestReadOfAnObjectThatEachRequestFindsReplaced`, `TestCreateIsRepeatedAfterAConflict`,
  `TestContinuousBackupRefusesAServerWithoutConditionalWrites`.
- **Cost:** None: a read takes one request less.
