# Before `admin upgrade`, a recovery of meta trusts the replaced stores of a silent group

- **Found by:** An independent tester of [the fix for a replaced majority](meta-recovery-trusts-a-replaced-majority-of-a-source.md) (a model). It precedes that fix.
- **Symptom:** Half of the stores run throughout. Two of the other half are replaced, and ranges move. That half is silent at `--confirm`, and its replaced stores return first.
  850 to 950 of 1,200 old rows remained in three of three runs. All remained at cluster version 5, and with the replaced stores started last.
- **Cause:** From reading: the source has all its voters, so `hasSilentSource` is false, and below version 5 `raiseSurvivorPositions` ignores its destinations.
- **Open:** No fix was attempted.
- **Left to try:** Below version 5, count every group on other stores as a possible source.
- **Test:** `meta_recovery_continues_from_replaced_stores_beside_complete_source.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
