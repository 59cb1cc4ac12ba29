# The search for lost moves could revive deleted rows, or delete old ones

- **Found by:** A reader of the recovery's code (a model). Unit tests confirmed it; it was not seen on a cluster.
- **Symptom:** A lagging group's outdated copy took over a range whose intact owner had deleted all rows. A lagging owner that had missed the arrival
  of a range, since merged with one of its own, kept the range, and the only copy was deleted. An edit could also restore a range of a deleted index.
- **Cause:** A lagging group counted exactly if the owner had no key in the range.
- **Fix:** It counts if the owner lags too, and it has no key in common with another holder. From cluster version 5 on, edits of deleted indexes are
  ignored, and no move out of a closed group begins.
- **Test:** Four cases of `TestSearchForLostMoves`, and `TestSearchDoesNotRestoreTheRangesOfADeletedIndex`.
- **Cost:** One call per alternation of the two groups' keys, during a recovery.
