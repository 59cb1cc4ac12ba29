# A recovery of meta awaits dropped groups if no store runs during the survey

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** The cluster shrank while meta's survivor was down. No store ran when `admin recover --confirm` began. After the stores had returned, the report still awaited the three dropped groups.
- **Cause:** Only the survey reads the stores' list of dropped groups (`findDroppedGroups`).
- **Open:** No fix was attempted, for lack of time.
- **Left to try:** Read that list when a store returns during the search, before the recovered meta overwrites it.
- **Test:** `meta_recovery_awaits_dropped_groups.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
