# A recovery of meta lost rows that moved to groups which it did not know

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** Ranges moved to the groups of three new stores while meta's survivor was down. Those stores were down during `admin recover`, which succeeded.
  601 of 1,200 rows remained after they had restarted.
- **Cause:** Only the lost entries named those groups and stores, and the former owners had deleted the rows.
- **Fix:** The source of a move records the destination and its required position. The search adds an unknown destination as a closed group, so the
  tables wait for its stores, or for `--abandon-groups`. A destination whose replicas lack that position needs a confirmation of its own. Stores also save
  the IDs of all groups, which the survey awaits if a source may have been dropped, and at cluster version 4.
- **Rejected:** Closing a table with a range in which no group has a key: a lost split leaves part of the range behind. Always awaiting every recorded
  group: stores save the list a heartbeat late, and groups that got no row would block the recovery.
- **Failed attempt:** A raised position first marked its group as lagging, so the search ignored its keys, which
  `TestRecoveryWaitsForSilentGroupsOnlyWhereMovesWereLost` showed. The survey now marks none, and a lagging group's keys count if their owner has moved any since.
- **Test:** `TestRecoveryWaitsForGroupsThatOnlyLostEntriesHaveCreated`.
- **Cost:** If such stores are lost for good, the recovery needs a second run with `--abandon-groups`. About 15 bytes per destination in a group's state, and a bit per group
  in a heartbeat's reply. Moves and groups that only processes of 0.4 have seen are not recorded.
