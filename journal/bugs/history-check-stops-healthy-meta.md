# The check of meta's history refused work that had been possible

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** Three regressions of [that check](old-meta-members-acknowledge-changes-while-stores-are-down.md). With two of three stores down, no gateway
  could start after an election. With one of three stores, `admin recover` did not end in 200 s. A store of a staging copy that registered at the original stopped its meta.
- **Cause:** Only a majority of a group confirmed a leader. A store's timestamp was checked before its identity.
- **Fix:** One store confirms a leader if a confirmed one has answered it in the last 4 s. A meta with closed groups needs no confirmation. A store that is ahead is
  first refused as a copy.
- **Test:** `TestOneStoreConfirmsTheSuccessorOfAConfirmedLeader`, `TestRecoveryOfMetaCommitsWithoutAMajorityOfAnyGroup` and `TestLaterTimestampOfACopiedStoreDoesNotStopMeta`.
- **Cost:** While groups are closed, a leader commits after 0.5 s without an answer of the stores.
