# Copies of meta reached a member that had missed an epoch

- **Found by:** An independent tester of the fixes to meta (a model), as two regressions of [keeping an absent member's Raft ID](meta-does-not-resume-with-member-that-missed-an-epoch.md).
- **Symptom:** A member missed an epoch and then joined it. Four old copies formed the same epoch again, and overwrote its latest log, so that `admin recover` had only the old state.
  Also, a copy of meta at other addresses, taken while two members were down, made a member of the original its fifth voter.
- **Cause:** Both formations listed the same ID for the absent member, so it followed the other leader without an admission, where the logs are compared. The list of removed voters kept their old addresses.
- **Fix:** Each formation draws the last 20 bits of an absent member's ID, and the member takes that ID from the first message of a later epoch. Voters at other addresses are forgotten.
- **Rejected:** Asking for admission whenever the leader is unknown: a lagging member would then depend on the stores' confirmation after an ordinary election.
- **Test:** `TestOldCopiesDoNotOverwriteAMemberThatMissedTheSameEpoch` and `TestCopyOfMetaAtOtherAddressesHasNoVoterInTheOriginal`, which were seen to fail without the fix.
- **Cost:** 42 random bits, instead of 62, tell the processes at one address apart.
