# A stalled promotion ended the archive of another

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** A promotion resumed after another standby had been promoted, and ended that cluster's continuous backup.
- **Cause:** The fix for [a live primary](promotion-never-ended-beside-a-live-primary.md) tried the next numbers without reading the files that had them.
- **Fix:** It reads each such file, and stops at one of another chain. With that read, a promotion overtook a live primary only while a request took under half a second, which a test missed
  because its hook no longer saw reads. So after four lost attempts it skips reads again, and deletes its file if the previous one is of another chain.
- **Test:** `TestStalledPromotionLeavesTheFilesOfAnotherAlone`, `TestPromotionOvertakesALivePrimary`.
- **Cost:** If a promotion stalls in those later attempts and then fails before that deletion, the other cluster's archiver reports a takeover.
