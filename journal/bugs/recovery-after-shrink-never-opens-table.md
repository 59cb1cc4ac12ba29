# A recovery from before a shrink never opened tables with an empty range

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** Meta's survivor predated the removal of three stores. `admin recover` waited for their dropped groups for good.
- **Cause:** An empty range has no holder that the search could find, so it stayed with a group that no longer existed. Nothing told that group from
  one whose stores are merely down.
- **Fix:** Heartbeat replies list the dropped groups, and each store saves the list with its timestamp. The survey continues such a group as an empty
  one on running stores, if the list is newer than meta's state. For groups that release 0.4 has dropped, there is `--abandon-groups`.
- **Test:** `TestRecoveryFromBeforeAShrinkOpensTablesWithEmptyRanges`.
- **Cost:** A byte or two per dropped group in each heartbeat reply, and one small file per store, which release 0.4 ignores.
