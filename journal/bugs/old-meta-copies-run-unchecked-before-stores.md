# Old copies of meta ran unchecked before a store answered

- **Found by:** An independent tester of the fixes to recovery (a model), as what two fixes left.
- **Symptom:** Four members started on old copies while all stores were down. A fifth that joined on its latest directory was overwritten. If the copies lacked only a few
  timestamps and meta elected another leader before a store answered, it then served without those commits.
- **Cause:** Only the stores can tell that the copies are old. Until then the leader admitted members, and published that stores were silent, which takes timestamps.
- **Fix:** A leader that no store has confirmed within 0.5 s logs its timestamp, and its successors compare with that until one is confirmed.
  Meanwhile it admits a member with entries that it lacks only if its quorum needs that member, and it does not mark such a member as outdated.
  Copies can form the same epoch as the latest directories, so an epoch's elections begin at a random term.
- **Rejected:** Saving the replaced entries to a file: most are uncommitted after an ordinary crash, and no command could continue from the file.
  Admitting nobody before the confirmation: the voters with uncommitted entries can be needed for the first commit.
- **Test:** `TestUnconfirmedMetaLeaderOverwritesNoLatestLog`, `TestTimestampsOfAnUnconfirmedPredecessorDoNotOvertakeAStore` and `TestOldCopiesOfMetaOverwriteNothingBeforeAStoreAnswers`.
  The first two were seen to fail without each of the three parts.
- **Cost:** Two more commits in an election that the stores confirm late, from cluster version 5 on. While no store answers, a restarted member with an uncommitted entry does not join.
  If the copies have no quorum without a latest directory, they overwrite as many as they need, which [now keep a copy](old-meta-copies-overwrite-member-for-their-quorum.md).
