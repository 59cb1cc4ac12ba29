# Meta did not resume with a member that had missed an epoch

- **Found by:** The developer of the fixes to recovery (a model), as what they left.
- **Symptom:** One member was down while the machines of the four others restarted together. After two of those were killed and it restarted, the three running members elected
  no leader.
- **Cause:** A new epoch gave the absent member a random Raft ID, and dropped [the list of removed voters](meta-does-not-resume-after-restart-of-third-member.md), so its own ID counted for nobody.
- **Fix:** Each member keeps the last voter of every node beside its log, and a new epoch takes the IDs of absent members from there. A member that is asked for its vote in a later epoch
  promises that, and keeps its ID. Only one process can have the ID, and its runtime record shows that it has done nothing in that epoch.
  [Another fix](old-meta-copies-reach-member-that-missed-an-epoch.md) varies the ID.
- **Rejected:** An ID for the absent member that it derives from the epoch. A paused member and its replacement at the same address could both take it, and vote twice.
- **Test:** `TestMetaResumesWithAMemberThatMissedEpochs`, which was seen to fail without the fix, and `TestRandomMissedEpochs`.
- **Cost:** About 200 bytes in the log for each change of meta's voters. A member of 0.4 that leads, or forms an epoch, [still chooses a random ID](epoch-of-previous-release-omits-absent-meta-member.md).
