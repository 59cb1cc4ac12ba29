# A slow standby is not promoted beside a live primary

- **Found by:** A developer (a model), after [a related fix](promote-failed-while-the-standby-was-working.md).
- **Symptom:** With 1.2 s for each request to S3, `admin promote` failed after a minute, and the standby stayed read-only. With the primary stopped, it succeeded.
- **Cause:** The standby read the log files, and tried the numbers for its end file, one at a time. The primary adds one each second.
- **Fix:** It reads six files at once. If the primary takes the number of its end file, it writes the file `promotion`, at which the primary stops archiving that chain.
  That file is only a request. The end file remains the fence.
- **Rejected:** An end file at a guessed later number would leave a gap if the primary stopped, which looks like damage.
- **Test:** `TestSlowStandbyCatchesUpAndEndsTheChain` and `TestPrimaryStopsArchivingForAnAnnouncedPromotion`. Each fails without its part of the fix.
- **Cost:** One more read a second by the primary, and up to five by the standby. A primary of 0.4 ignores the request. A standby still falls behind a busy primary
  at about 2 s for each request (estimated), and `admin promote` then ends only once the primary is stopped.
