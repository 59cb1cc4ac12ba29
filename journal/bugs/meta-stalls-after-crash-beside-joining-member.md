# Meta stalls after a crash beside a joining member

- **State:** Open.
- **Found by:** `TestSubscriberSeesWholeOrdersThroughFaults`, which stalled in about one of 200 runs. Its goroutines showed no leader of meta, with two of three members running.
- **Symptom:** Meta has three voters, as after two of five members have failed. One restarts, and another is killed while the first is joining.
  Meta then has no leader until a further member returns, although the guarantees say that it resumes.
- **Evidence:** A loop of such kills on three members lost meta for 12 s in 94 of 1,031 rounds, and in none of 1,195 when each waited until no member was joining or silent.
- **Cause:** Not confirmed. A restarted member resumes its last Raft ID only until it is admitted, so a learner that is not yet promoted can neither vote nor resume.
- **Tried:** No fix yet. The subscriber's test waits until the member has joined, so it does not cover this schedule. That was first taken for a correction of the test,
  until an independent reader (a model) pointed to the guarantee. Remove `waitForMetaMembers` with the fix.
- **Left to try:** Let a learner resume the ID under which it is still a voter. Also cover the moment in which both of its IDs vote.
- **Test:** The expected failure `meta_stalls_after_crash_beside_joining_member`.
