# A write missed the new leader when the stores were 200 ms away

- **Found by** a developer (a model), who looked for the mistake of [the status lookup](reads-fail-beside-open-transaction-when-meta-is-slow.md) elsewhere.
- **Symptom.** With the leader's disk blocked, an INSERT failed with 58000 after 30 s, although the group had a new leader after 10 s.
- **Cause.** The gateway gave each other replica 150 ms to name the leader.
- **Fix.** It asks them in parallel, and accepts an answer for 2 s.
- **Test.** `TestWriteFindsANewLeaderThroughDistantReplicas` in `testing/chaos`.
- **Cost.** A replica that is paused too can have about 27 open probes for each group with a waiting write.
