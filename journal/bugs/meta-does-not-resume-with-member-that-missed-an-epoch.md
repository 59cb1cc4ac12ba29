# Meta does not resume with a member that has missed an epoch

- **Found by:** The developer of the fixes to recovery (a model), as what they leave.
- **Symptom:** One member was down while the machines of the four others restarted together. After two of those were killed and it restarted, the three running members elected
  no leader.
- **Cause:** A new epoch, like a leader of 0.4, drops the list of removed voters, so the member's Raft ID counts for nobody.
- **Open:** [That list](meta-does-not-resume-after-restart-of-third-member.md) fixed the case within one epoch, and `admin status` names the needed members.
  Restarts of processes [no longer start an epoch](meta-stalls-after-crash-beside-joining-member.md).
- **Rejected:** An ID for the absent member that it derives from the epoch. A paused member and its replacement at the same address could both take it, and vote twice.
- **Test:** `meta_does_not_resume_with_member_that_missed_an_epoch.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
