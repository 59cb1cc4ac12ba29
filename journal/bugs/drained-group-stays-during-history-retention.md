# A drained group stayed during the history's retention

- **Found by:** A review of the known issues (a model).
- **Symptom:** With a retention of an hour, all six groups remained 45 s after three of six stores were decommissioned. Without it, three remained after a few
  seconds.
- **Cause:** `dropDrainedGroups` waited for the GC watermark, which the retention holds back.
- **Fix:** It waits only for the open transactions and reads of the past. A later read of the past has the present routes, and moves carry the history.
- **Test:** `TestShrinkingRemovesGroupsWhileHistoryIsRetained`.
- **Cost:** None. Reads of a time before the last move still keep the group for as long as one of them is always open.
