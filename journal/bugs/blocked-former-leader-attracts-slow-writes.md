# A former leader with a blocked disk made slow writes fail

- **Found by** an independent tester of replication (a model).
- **Symptom.** Every write that took the new leader over 150 ms failed with 58000 after 30 s.
- **Cause.** The blocked store still answered that it leads, so the gateway abandoned each attempt for it. A blocked follower likewise named an old leader.
- **Fix.** While its loop is stalled, a replica names no leader and does not count as one, and a store refuses proposals instead of queueing them.
- **Tests.** `TestReplicaWithBlockedDiskNamesNoLeader` in `replication`.
- **Cost.** None seen: a stalled leader already lost its leadership when its loop resumed.
