# A recovery of meta trusts the replaced majority of a move's source

- **Found by:** An independent tester (a model), who looked for the cause of [an unexplained loss](meta-recovery-before-upgrade-loses-rows-of-new-groups.md).
- **Symptom:** Half of the groups are on three stores, and half on three others. While meta's survivor is down, two stores of each half are replaced, and ranges move. Only the replaced stores of the
  first half run during the survey, and those of the second half return first. Their groups continue from them, and the second report names only the first half. 801 to 1,000 of 1,200 old rows
  remained after all stores had returned, in four of four runs at cluster version 4 and three of three at version 5. With the replaced stores started last, all remained in both runs.
- **Cause:** [A silent group needs a confirmation](meta-recovery-continues-from-a-replaced-quorum.md) only if `hasSilentSource` finds another group without a majority. Two replaced replicas count as
  one, although the same survey finds that they may lag, and they name none of the later destinations. Once the source has its successors, the search ignores its destinations' positions for known groups.
- **Fix:** `hasSilentSource` also counts a group whose last voters have not all answered.
- **Rejected:** Comparing positions in the search, which is too late, since the group has been re-formed by then.
- **Test:** `TestSourceWithASilentVoterMayHaveMovedKeys`, which fails without the fix. The history above kept all rows in one run at each version with the fix, and in four with an earlier form of it.
  One in which all three stores of the first half were replaced, in two steps, kept 901 rows without the fix, and all with it.
- **Cost:** A silent group needs a second confirmation also if only one replica of a group on other stores is silent.
