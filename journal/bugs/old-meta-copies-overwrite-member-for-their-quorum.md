# Old copies of meta overwrite a member that their quorum needs

- **Found by:** The developer of [a fix](old-meta-copies-run-unchecked-before-stores.md) (a model), as what it leaves. An independent tester reproduced it.
- **Symptom:** Four members ran on old copies while all stores were down, and the fifth on its latest directory. Two copies were killed. The fifth then had their log, and
  `admin recover` offered timestamp 10 instead of 61.
- **Cause:** An unconfirmed leader admits a member with entries that it lacks if its quorum needs that member.
- **Fix:** The admission says so, and the member first copies its log and checkpoint. It deletes the copy once it has applied the copy's last timestamp under a confirmed leader. If it is marked as outdated instead,
  it returns to the copy without ending its process. `admin recover` refuses to continue from an earlier timestamp than that of a copy, and names its path, for a member that was down during the marking.
- **Failed attempt:** Refusing that member. Three members then elected no leader after tolerated faults, in 5 of 5 simulations: a leader with an uncommitted entry was killed, the others lost power,
  and two of those failed later. Only a store can tell the two cases apart, and one that has restarted answers only after a commit.
- **Rejected:** Asking restarted stores before they register: meta would then have no quorum in that case while all stores are down.
- **Test:** `TestMemberThatOldCopiesNeedForTheirQuorumKeepsItsLatestDirectory` and `TestPreservedDirectoryKeepsItsFirstCopyUntilItIsRestoredOrDiscarded`.
  `TestUnconfirmedMetaLeaderAdmitsAMemberWithAnUncommittedEntryForItsQuorum` has the tolerated faults.
- **Cost:** Such an admission, also of a member with merely an uncommitted entry, waits for a copy of its directory, and needs the space for it. It needs cluster version 5.
