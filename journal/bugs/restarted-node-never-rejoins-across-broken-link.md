# A node that restarted across a broken link never rejoined

**Found by** an independent tester of replication (a model). A store and a meta member restarted while their links to the leaders were broken. All groups stayed
under-replicated until the links were repaired.

**Cause.** A replica suggested relays only for the peers of its configuration, which it gets at admission.

**Fix.** Every 2 s, a replica without a leader suggests for each node of its assignment another one as the relay. That also covers a new replica that cannot reach the leader.

**Test.** `TestRestartedReplicaRejoinsAcrossABrokenLink`.

**Cost.** One probe per node every 2 s while a replica has no leader.
