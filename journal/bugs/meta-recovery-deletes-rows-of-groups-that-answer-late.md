# A recovery of meta deleted the rows of groups that answered late

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** Meta had lost moves, and the stores of some groups were down during `admin recover`. Tables that had moved there opened empty, and
  their only copies were deleted when the stores returned.
- **Cause:** The search for lost moves ran once, over the groups that had answered the survey. The others were later cleared of all keys that they did
  not own. A silent group without a range in meta's map could also be dropped as lost.
- **Fix:** Every group is searched, and the search ends only when all have a leader. From cluster version 5 on, a group reopens earlier if its
  `MinRouteVersion` shows no lost move out of it, and it has no foreign key range or unfinished move. No searched group is dropped while one owns a
  range. `--abandon-groups` continues silent groups as empty ones, so that stores which never return do not block the others for good.
- **Rejected:** Giving a group up when its stores are replaced or decommissioned: a decommission may have been in progress, with intact disks.
- **Test:** `TestRecoveryWaitsForSilentGroupsOnlyWhereMovesWereLost`, `TestRecoveryAbandonsSilentGroupsOnRequest` and
  `TestSearchKeepsOnlyItsOwnGroupsFromChanging`.
- **Cost:** While a group is silent, more tables stay closed, and all of them at cluster version 4. A group that only lost entries have created, and
  of which no store answers the survey, is still unknown: the report names that loss, and its replicas are not deleted.
