# A promotion never ended beside a live primary

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** With 150 ms for each request to S3, `admin promote` did not end while the primary was running.
- **Cause:** Six requests separated the standby's last read from its attempt to create the next log file, and the primary creates one each
  second.
- **Fix:** The standby tries the numbers after the last log file, with no other request between two attempts, and then applies the files
  before its own.
- **Test:** `TestPromotionOvertakesALivePrimary`.
- **Cost:** A promotion that then meets a damaged file has already fenced the primary.
