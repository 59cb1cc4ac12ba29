# Before `admin upgrade`, a recovery of meta loses the rows of groups that no running store knows

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** A cluster at version 4 grew while meta's survivor was down, and ranges moved to the new groups. No store ran during the survey. 600 of 1,200 old rows remained after all
  stores had returned. At version 5, all remain.
- **Cause:** At version 4, only the survey learned of such groups, from the files of running stores. The search followed the destinations of moves only from version 5 on, since a member of 0.4
  would ignore `found_groups`.
- **Fix:** The search follows the destinations at version 4 too. It adds a found group with `MethodMarkMetaBehind` and `MethodBeginRecovery`, which 0.4 applies. An upgrade during the search
  sets `known_timestamp`, so that it goes on following them.
- **Rejected:** `MethodPutGroups` cannot skip record versions, and would leave the group open until the next command. `admin upgrade` needs every node, so the search cannot wait for it.
- **Open:** The binary of 0.4 records neither destinations nor the IDs of groups on the stores. If it made the lost moves, only a running store of a new group reveals that group: 599 of 1,200 rows remained.
  One random history at version 4, with growth, three replaced stores and nine of eleven silent, kept 5,500 of 6,000 rows in one of three runs with the fix (4,000 before it). Its second
  report had named only three of the six old groups, so the others had continued without a confirmation. That led to [a loss with the same report](meta-recovery-trusts-a-replaced-majority-of-a-source.md),
  which needs no new group and occurs at version 5 too. It may be the cause, but the run's logs were not kept. Four more runs of that history, and four of a version without randomness, lost nothing.
- **Left to try:** Keep the search open until `--abandon-groups` if a source's `min_route_version` shows a lost move, it names no destination, and no searched group has received keys from it.
- **Test:** `TestRecoveryBeforeUpgradeWaitsForGroupsOfLostEntries` and `TestUpgradeDuringASearchSetsKnownTimestamp`, which were seen to fail without the fix. For the remainder,
  `meta_recovery_loses_rows_that_previous_release_moved.py` in testing/knownbugs, an expected failure.
- **Cost:** At version 4, the search waits for a found group, or for `--abandon-groups`, and adding one skips timestamps and IDs again.
