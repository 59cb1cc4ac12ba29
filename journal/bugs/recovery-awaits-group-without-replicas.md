# A recovery of meta awaits a new group that no replica has an entry of

- **Found by:** A developer (a model), once, by repeating a test of recovery. An independent tester (a model) reproduced it on real processes.
- **Symptom:** A fourth store joined, and meta was lost after it had recorded a fourth group, but before that group had formed. With all stores running, `admin recover --confirm` waited for
  that group, and the table gave 55000. With `--abandon-groups` it finished with all 1,200 rows in 3 of 3 runs. In the one run that went on, writes, balancing and `admin check` then succeeded.
  Release 0.4 finished without that flag in 3 of 3 runs.
- **Cause:** It is a regression of [the fix for a group whose replicas have moved](meta-recovery-empties-group-whose-replicas-moved.md). The survey requires one entry of every recorded group,
  since lost entries may have moved keys to it. A group that has never formed has none.
- **Open:** No fix was tried. Such a group looks like one whose replicas have moved to stores that meta does not know, and emptying that would lose rows.
- **Test:** `recovery_awaits_group_without_replicas.py` in testing/knownbugs, an expected failure.
- **Cost:** None, without a fix.
