# A recovery of meta loses rows that moved to groups which it does not know

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** Ranges moved to the groups of three new stores while meta's survivor was down. Those stores were down during `admin recover`, which succeeded.
  601 of 1,200 rows remained after they had restarted.
- **Cause:** Only the lost entries name those groups and stores, and the former owners have deleted the rows.
- **Open:** [The search for lost moves](meta-recovery-deletes-rows-of-groups-that-answer-late.md) was extended to silent groups, but covers only known ones. The
  report names this loss, and the replicas are not deleted.
- **Left to try:** Keep a table closed, until `--abandon-groups`, if its group has moved a range away that no searched group has.
- **Test:** `meta_recovery_loses_rows_of_unknown_groups.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
