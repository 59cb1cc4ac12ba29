# One stalled S3 response hung an import or a restore

- **Found by:** an independent tester of the system's assumptions (a model).
- **Symptom:** Neither ended within 200 s.
- **Cause:** Only the response header had a timeout.
- **Fix:** A connection that transfers nothing for a minute fails. A read then continues at its offset, provided that the ETag is the same, for up to three attempts without progress.
- **Test:** `TestReadResumesStalledResponse`.
- **Cost:** A stall takes a minute.
