# A promotion never ended beside a live primary

- **Found by:** An independent tester of backups and standbys (a model).
- **Symptom:** With 150 ms for each request to S3, `admin promote` did not end while the primary was running.
- **Cause:** Six requests separated the standby's last read from its attempt to create the next log file, and the primary creates one each
  second.
- **Fix:** The standby tries the numbers after the last log file, in the end without a read between two attempts, and then applies the files
  before its own.
- **Rejected:** Ending the archive after any applied file: an independent tester showed that a promotion which then met a damaged file had
  fenced the primary. It waits until the standby has read to the end once.
- **Test:** `TestPromotionThatMeetsDamageLeavesThePrimaryArchiving`, `TestPromotionOvertakesALivePrimary`.
- **Cost:** Damage to a file of the last seconds is found only after the primary is fenced.
