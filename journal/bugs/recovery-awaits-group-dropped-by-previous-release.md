# A recovery of meta awaits a group that 0.4 has dropped

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes. Another one reproduced it.
- **Symptom:** Release 0.4 decommissioned one of six stores while meta's survivor was down. With the other five running, `admin recover --confirm` waited for the dropped group, and the table
  stayed unavailable. With `--abandon-groups` it finished with all 1,200 rows.
- **Cause:** Stores of 0.4 do not record dropped groups, as [later ones do](recovery-after-shrink-never-opens-table.md).
- **Open:** Without that record, a dropped group looks like one whose replicas have moved to silent stores, and emptying that would lose rows. The report now names the exception.
- **Test:** `recovery_awaits_group_dropped_by_previous_release.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since only a message changed.
