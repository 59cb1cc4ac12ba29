# Before `admin upgrade`, a recovery of meta loses the rows of groups that no running store knows

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** A cluster at version 4 grew while meta's survivor was down, and ranges moved to the new groups. No store ran during the survey. 600 of 1,200 old rows remained after all
  stores had returned. At version 5, all remain.
- **Cause:** At version 4, only the survey learned of such groups, from the files of running stores. The search followed the destinations of moves only from version 5 on, since a member of 0.4
  would ignore `found_groups`.
- **Fix:** The search follows the destinations at version 4 too. It adds a found group with `MethodMarkMetaBehind` and `MethodBeginRecovery`, which 0.4 applies. An upgrade during the search
  sets `known_timestamp`, so that it goes on following them.
- **Rejected:** `MethodPutGroups` cannot skip record versions, and would leave the group open until the next command. `admin upgrade` needs every node, so the search cannot wait for it.
- **Second cause:** The binary of 0.4 records neither destinations nor the IDs of groups on the stores. If it made the lost moves, only a store of a new group that ran during the survey revealed that group:
  599 of 1,200 rows remained.
- **Second fix:** The search adds the groups that returning stores report or have listed, and the destinations in the log of a source whose `min_route_version` shows a lost move. If that log no longer reaches back
  to the position that meta's survivor required, no data tells whether stores are missing. The tables then stay closed, and the search ends only after a confirmation whose report lists the running stores.
- **Rejected:** Judging by whether a known group has received keys from the source: one scatter moves keys to known and unknown groups alike.
- **Unexplained loss:** One random history at version 4, with growth, three replaced stores and nine of eleven silent, once kept 5,500 of 6,000 rows. Its second report had named only three of the six old groups,
  so the others had continued without a confirmation. Its logs were not kept, and ten more runs lost nothing. Two later fixes, for [a replaced majority](meta-recovery-trusts-a-replaced-majority-of-a-source.md)
  and for [any silent group](meta-recovery-before-upgrade-trusts-replaced-stores.md), remove losses with such a report, the latter also after growth. That this run had one of those causes is an inference.
- **Test:** `TestRecoveryBeforeUpgradeWaitsForGroupsOfLostEntries`, `TestUpgradeDuringASearchSetsKnownTimestamp` and `TestRecoveryWaitsForGroupsThatThePreviousReleaseHasCreated`.
- **Cost:** At version 4, the search waits for a found group, or for `--abandon-groups`, and adding one skips timestamps and IDs again. A second `--confirm`, with the new binary, is needed if 0.4 has moved a range or deleted
  an index in the lost entries and the source's log is truncated, or if a store still runs 0.4. That is so even if the cluster has not grown.
