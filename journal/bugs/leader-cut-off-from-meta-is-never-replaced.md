# A leader that was cut off from meta alone was never replaced

**Found by** an independent tester of the core (a model). The store kept leading its groups, status called them unavailable, and their repair and garbage collection stopped.

**Cause.** Only a leader carries out an assignment, and it learns it only from its own heartbeats. Meta saw followers with a leader, and did not re-form the group.

**Fix.** A store that has had no instructions for 3 s declines leadership, with the flag for a slow disk. A leader in that state hands over once a follower has been eligible for 3 s more.
When all of meta is down, no follower is eligible, so nothing changes.

**Tests.** `TestLeaderThatMetaCannotReachIsReplaced` and `TestOutageOfMetaChangesNoLeader`.

**Cost.** While meta is down, a leader with a slow disk finds no successor.
