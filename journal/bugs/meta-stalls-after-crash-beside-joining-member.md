# Meta stalled after a crash beside a joining member

- **Found by:** `TestSubscriberSeesWholeOrdersThroughFaults`, which stalled in about one of 200 runs. Its goroutines showed no leader of meta, with two of three members running.
- **Symptom:** One voter restarted, and one of three or two of five were killed while it was joining. Meta had no leader until a further member returned.
  A loop of such kills on three members lost meta in 94 of 1,031 rounds.
- **Cause:** A restarted member took a new Raft ID, and could resume the old one only until it was admitted. As a learner it had no vote, and while both of its IDs
  were voters the quorum was one larger.
- **Fix:** A member whose record proves its disk to be current [resumes its ID](../decisions/meta-majority.md) at every restart, and never joins.
- **Failed attempts:** The subscriber's test first waited until the member had joined, which only hid the schedule. That wait is gone.
  Letting a learner resume does not cover the moment in which both IDs vote. A transfer of leadership did not repair a voter with a wrong record, so the leader steps down.
- **Test:** `TestMetaResumesAfterKillsBesideARestartingMember` and `TestMetaRepairsAVoterWithAnOutdatedIdentityRecord`.
- **Cost:** A restarted member first inspects the others, which takes up to a second if one is silent. After a restart of its machine, it joins as before, and counts as down until it is a voter.
