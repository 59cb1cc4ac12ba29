# Large rows filled a small disk

- **Found by:** An independent tester of disk faults (a model).
- **Symptom:** While another store was paused, rows of 3 MB filled a disk of 100 MiB, and its store exited. No row was lost. d01c3c0 does the same.
- **Cause:** An exhausted follower gets no entries until a quorum needs it. It then got its whole backlog, at a bounded rate but of any size.
- **Fix:** A leader also withholds a backlog above a sixth of the follower's reserve, and the follower drops such an append from a leader that does not know its level yet.
  The follower then counts like one that refuses its snapshot: a restarted voter rejoins through a new epoch, and deletions get 53100. Uncommitted entries count only while a voter is silent, so that exhausted disks that all run still commit a DROP.
- **Tests:** `TestQuorumSendsNoBacklogThatDoesNotFit` and `TestUncommittedEntryThatDoesNotFitWaitsOnlyForASilentVoter` in replication.
- **Cost:** No format changes. While one store of a group is down and another is exhausted and that far behind, the group takes no write, even if the backlog would just have fitted.
- **Not enough:** The reproduction failed 2 of 2 runs before the fix, and still 2 of 8 after it. In the one that was traced, snapshots of 45 MiB left 38 MiB free,
  and the delta then grew by 29 MiB in 0.15 s, probably because their intents were resolved. A receiver counts only a snapshot's own size.
- **Second fix:** [A row limit that follows from the smallest disk, and admission at a new leader](../decisions/wide-rows.md). `TestWideRowsFillNoSmallFileSystem` in testing/operations covers it.
- **Rejected:** A follower that refuses every entry that does not fit. Space is freed by later entries, so two such followers would block their group for good.
