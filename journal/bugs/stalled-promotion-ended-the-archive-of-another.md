# A stalled promotion ended the archive of another

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** A promotion resumed after another standby had been promoted, and ended that cluster's continuous backup.
- **Cause:** The fix for [a live primary](promotion-never-ended-beside-a-live-primary.md) tried the next numbers without reading the files that had them.
- **Fix:** It reads each such file, and stops at one of another chain.
- **Test:** `TestStalledPromotionLeavesTheFilesOfAnotherAlone`.
- **Cost:** A promotion overtakes a live primary only while a request takes less than half a second (computed).
