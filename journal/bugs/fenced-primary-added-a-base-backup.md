# A fenced primary added a base backup

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** A former primary whose uploads had stalled wrote a base backup after that of the promoted cluster. Restores of the promoted
  cluster's times then failed.
- **Cause:** Only the writer of the log noticed the fence, and readers took the base backup with the highest number for the newest.
- **Fix:** Readers ignore a base backup whose log number is below that of an earlier one. An archiver takes none once it sees a successor's.
- **Test:** `TestLateBaseOfAFencedClusterIsIgnored`.
- **Cost:** None.
