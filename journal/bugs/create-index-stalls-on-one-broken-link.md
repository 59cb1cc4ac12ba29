# CREATE INDEX did not finish while one link was broken

- **Found by** an independent tester of replication (a model).
- **Symptom.** A build of 6,000 rows still ran after 280 s, while reads and writes worked.
- **Cause.** Relays were opt-in, and no call of a bulk job suggested one. The job failed after 30 s, and its repetition chose the same store.
- **Fix.** `Peer.CallWithRelays` probes an address whose call is 300 ms overdue or has failed. Only if the probe goes unanswered does it ask for
  candidates, which are stores that share a group with the target, since a relay must be connected to it. The calls of jobs, attachments, moves,
  measurements, `admin check` and `admin erase` use it, and a leader watches its link to the store from which it fetches files.
- **Tests.** `TestCallFindsARelayOnlyForABrokenLink`, `TestJobsCrossABrokenLinkToAFollower` and `TestStolenPartitionIsAttachedAcrossBrokenLinks`.
- **Cost.** A timer for each such call, and at most two probes a second for an address with a long call.
