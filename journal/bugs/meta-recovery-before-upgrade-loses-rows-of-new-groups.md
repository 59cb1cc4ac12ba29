# Before `admin upgrade`, a recovery of meta loses the rows of groups that no running store knows

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** A cluster at version 4 grew while meta's survivor was down, and ranges moved to the new groups. No store ran during the survey. 600 of 1,200 old rows remained after all
  stores had returned. At version 5, all remain.
- **Cause:** At version 4, only the survey learns of such groups, from the files of running stores. The search follows the destinations of moves only from version 5 on, since a member of 0.4
  would ignore `found_groups`.
- **Open:** No fix was attempted, for lack of time.
- **Left to try:** Add a found group with `MethodPutGroups` and `MethodBeginRecovery`, which 0.4 applies. Or keep the search open until `admin upgrade`, and then follow the destinations.
- **Test:** `meta_recovery_before_upgrade_loses_rows_of_new_groups.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
