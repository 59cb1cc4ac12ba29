# A recovery of meta awaits dropped groups if no store runs during the survey

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** The cluster shrank while meta's survivor was down. No store ran when `admin recover --confirm` began. After the stores had returned, the report still awaited the three dropped groups.
- **Cause:** Only the survey reads the stores' list of dropped groups (`findDroppedGroups`).
- **Fix:** While meta searches for lost moves, a store keeps its last list from before the recovery beside the current one. The leader reads it from each store that returns, continues the dropped groups
  as empty ones, and adds the other unknown groups of the list to the search, since a dropped source names no destinations.
- **Test:** `TestRecoveryLearnsOfDroppedGroupsFromStoresThatMissedTheSurvey` and `TestStoreKeepsTheListOfALostHistoryDuringItsSearch`.
- **Cost:** A field in the reply to a heartbeat and in the store's file, and one call per store and leader during a search.
