# Old copies of meta overwrite a member that their quorum needs

- **Found by:** The developer of [a fix](old-meta-copies-run-unchecked-before-stores.md) (a model), as what it leaves. An independent tester reproduced it.
- **Symptom:** Four members ran on old copies while all stores were down, and the fifth on its latest directory. Two copies were killed. The fifth then had their log, and
  `admin recover` offered timestamp 10 instead of 61.
- **Cause:** An unconfirmed leader admits a member with entries that it lacks if its quorum needs that member.
- **Open:** Refusing that member was tried. Three members then elected no leader after tolerated faults, in 5 of 5 simulations: a leader with an uncommitted entry was killed, the others lost power,
  and two of those failed later. Only a store can tell the two cases apart, and one that has restarted answers only after a commit.
- **Left to try:** Let a restarted store report its saved timestamp before it registers, and a leader ask for that before its first commit.
- **Test:** `old_meta_copies_overwrite_member_for_their_quorum.py` in testing/knownbugs, an expected failure.
  `TestUnconfirmedMetaLeaderAdmitsAMemberWithAnUncommittedEntryForItsQuorum` has the tolerated faults.
- **Cost:** None, since nothing changed.
