# Failed attempts at a log file filled the location

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** While the export of a new index failed, 20 MiB of rows became 100 MiB of the archive in a minute.
- **Cause:** Each attempt uploaded the backlog under new random names, which stayed until the log file's number expired.
- **Fix:** A part is named by its hash, and an export by its timestamp, so an attempt replaces the files of the previous one.
- **Rejected:** Deleting the parts of a failed attempt. Its log file may exist although the request failed.
- **Test:** `TestRepeatedAttemptLeavesNoSecondCopyOfAPart`, which fails without the fix.
- **Cost:** One more SHA-256 of each part. While the backlog is under an interval's 10 s, an attempt can still leave its last part, of up to 2 MiB.
