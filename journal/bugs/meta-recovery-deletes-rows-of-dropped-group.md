# A recovery of meta deleted the old rows of a dropped group

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** At cluster version 5, a store was decommissioned while meta's survivor was down, and only two stores ran at `--confirm`. After all had returned, the recovery finished with
  1,000 of 1,200 old rows. Three random histories kept 3,001 to 4,999 of 6,000. With all stores running, none was lost.
- **Cause:** The survey continues a dropped group as an empty one, but did not count it as lagging. That group has no `min_route_version`, so it left the search as unmoved while the others
  had no leader. It kept its ranges, and the groups that had its rows deleted them.
- **Fix:** A group that the survey empties is lagging, like one that is emptied later, and so stays in the search.
- **Test:** `TestGroupThatTheSurveyEmptiesIsLagging`.
- **Cost:** The tables of such a group stay unavailable until the search ends.
