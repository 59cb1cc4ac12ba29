# A backup succeeded on top of a damaged file

- **Found by:** an independent tester of backups (a model).
- **Symptom:** After one bit of the location flipped, later backups succeeded and could not be restored.
- **Cause:** `HasSegment` compared only the size.
- **Fix:** It verifies the checksum, so a damaged or unreadable file is written again.
- **Test:** `TestOnlyIntactAndDurableSegmentIsReused`.
- **Cost:** An incremental backup reads every file that it reuses, also from S3. The time was not measured.
