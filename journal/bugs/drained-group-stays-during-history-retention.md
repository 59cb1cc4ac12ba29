# A drained group stays during the history's retention

- **Found by:** A review of the known issues (a model).
- **Symptom:** With a retention of an hour, all six groups remained 45 s after three of six stores were decommissioned. Without it, three remained after a few
  seconds.
- **Cause:** `dropDrainedGroups` waits for the GC watermark, which the retention holds back.
- **Open:** No fix was attempted.
- **Left to try:** Wait only for the oldest open transaction, if reads of the past need no route to the group.
- **Test:** `drained_group_stays_during_history_retention.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
