# A gateway's cache served rows that a recovery had discarded

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** After `admin recover` had continued a group from a lagging replica, lookups on a gateway that kept running gave the discarded rows, and
  an `UPDATE` stored one again without its index entries.
- **Cause:** Only the recovery of meta left a gap in the feed. Nothing told the cache about the loss of a group.
- **Fix:** Every `BeginRecovery` that closes a group starts a new feed log. The log is no part of a checkpoint, so members of different releases still
  agree.
- **Test:** `TestLossOfAGroupLeavesAGapInTheFeed`.
- **Cost:** Each gateway loads the complete view once, and starts with an empty cache.
