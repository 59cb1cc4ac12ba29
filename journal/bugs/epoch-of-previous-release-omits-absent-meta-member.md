# An epoch of 0.4 omits an absent meta member

- **Found by:** The developer of [a fix](meta-does-not-resume-with-member-that-missed-an-epoch.md) (a model), as what it leaves. An independent tester reproduced it.
- **Symptom:** During a rolling upgrade, four members of 0.4 restarted together while the upgraded one was down. After two were killed and it restarted, the three elected no leader. Nothing is lost.
- **Cause:** 0.4 gives the absent member a random Raft ID.
- **Open:** The member cannot take an ID that is not derived from its own, since a paused process and its replacement could both take it, and vote twice. So only upgrading the others fixes it.
- **Test:** `epoch_of_previous_release_omits_absent_meta_member.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
