# A recovery of meta empties a group whose replicas have all moved

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** Three new stores replaced the three old ones while meta's survivor was down, and were down during `admin recover`. The report said that the
  tables stay unavailable, but the command succeeded, and 0 of 100 rows remained. With the old stores' directories emptied instead, the table stayed closed even
  after the new stores had restarted (one run).
- **Cause:** The former stores answered the survey without a replica, so it gave the group the empty position. Three more defects kept the rows from returning:
  meta admitted only the unknown store with the next ID, an empty store could take that ID, and placement ignores a group whose recorded stores are all silent.
  The last was found by reading.
- **Fix:** A group without a replica keeps its required position, and so stays closed until a replica answers or `--abandon-groups`, unless a store has recorded
  its drop. While a group is closed, a store of the lost history keeps its ID, and new stores skip 1,024 IDs. Meta's leader assigns a closed group to the stores
  that have its replicas. `admin status` assumed consecutive store IDs, which the survey could already break, and looks them up instead.
- **Limit:** Before cluster version 5, such stores register in the order of their IDs, and an empty store can take the ID of one. The group then stays closed.
- **Test:** `TestRecoveryWaitsForReplicasThatMovedToUnknownStores` in tools/admin.
- **Cost:** `admin recover` waits a minute for such a group before it fails. A group whose drop no store has recorded needs `--abandon-groups`, even if its
  former stores answer. Arrays by store ID can have 1,024 more slots after a recovery of meta.
