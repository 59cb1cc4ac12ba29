# Meta stalled after the restart of a member with an uncommitted change of voters

- **Found by:** An independent tester of the core (a model), with random kills of meta's members.
- **Symptom:** With three voters, the leader lost its followers, logged the admission of a returning member, and restarted. Meta then had no leader with four members running.
- **Cause:** A member did not resume its Raft ID if its log had a change after its recorded membership, or if it was a learner there.
- **Fix:** It resumes with the last membership that its log proves to be committed, also as a learner, whose promotion others may have committed.
- **Test:** `TestMetaResumesWithAMemberWhoseLastChangeIsNotCommitted` and `TestMetaResumesAfterAllMembersAreKilledWhileItsVotersGrow`.
- **Cost:** None.
