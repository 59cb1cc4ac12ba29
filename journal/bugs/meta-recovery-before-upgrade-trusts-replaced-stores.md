# Before `admin upgrade`, a recovery of meta trusts the replaced stores of a silent group

- **Found by:** An independent tester of [the fix for a replaced majority](meta-recovery-trusts-a-replaced-majority-of-a-source.md) (a model). It precedes that fix.
- **Symptom:** Half of the stores run throughout. Two of the other half are replaced, and ranges move. That half is silent at `--confirm`, and its replaced stores return first.
  850 to 950 of 1,200 old rows remained in three of three runs. All remained at cluster version 5, and with the replaced stores started last.
- **Cause:** From reading: the source has all its voters, so `hasSilentSource` is false, and below version 5 `raiseSurvivorPositions` ignores its destinations.
  At version 5, a source that only the lost entries had created was overlooked in the same way.
- **Fix:** A group of which the survey sees no replica is re-formed only once the last voters of its best replica all answer, or after a confirmation whose report names it. That needs no knowledge of the sources.
  The survey applies that rule to the groups that answer too, if one of them names a destination that it does not know.
  `HasAllVoters` ignores a change from an earlier epoch, since a new epoch can have other voters without one. Without a change, it accepts replicas of the last epoch that have all entries which the best
  one has truncated. It had demanded equal logs, which a crash of all three does not leave.
- **Rejected:** Counting every group on other stores as a source below version 5. The survey does not know the groups of a lost growth, and a confirmation would be needed even if every store returned.
- **Test:** `TestRecoveryDoesNotContinueFromReplacedStores`.
- **Cost:** A group that missed the survey needs a confirmation of its own if only two of its stores return. A leader of 0.4 does not apply the rule.
