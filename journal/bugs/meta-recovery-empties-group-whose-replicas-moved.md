# A recovery of meta empties a group whose replicas have all moved

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** Three new stores replaced the three old ones while meta's survivor was down, and were down during `admin recover`. The report said that the
  tables stay unavailable, but the command succeeded, and 0 of 100 rows remained. With the old stores' directories emptied instead, the table stayed closed even
  after the new stores had restarted (one run).
- **Cause:** By reading: the former stores answer without a replica, and meta does not know the new ones.
- **Open:** No fix was attempted. [The search for lost moves](meta-recovery-deletes-rows-of-groups-that-answer-late.md) waits only for stores that meta knows.
- **Left to try:** Keep a group closed if no replica has its log and no store records its drop, until `--abandon-groups`. Let an unknown store register while a
  group is closed.
- **Test:** `meta_recovery_empties_group_whose_replicas_moved.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
