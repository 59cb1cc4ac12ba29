# Four meta members did not resume after a power loss

**Found by** an independent tester of replication (a model). Two members were down, one returned, and after a power loss all but that one restarted.
Meta had no leader: "recovery needs 4 of members [1 2 3 4], but 3 answer".

**Cause.** The returned member became a fourth voter. A recovery needs one more than a majority, which is all of four voters, but any four of five.

**Fix.** When all members but one are voters and have caught up, the leader adds the last one too, under an ID that no process has. That is the state
in which one member is down, and the protocol model already allows the change. Keeping three voters until both members return would have needed a demotion
as well, and would let fewer sets of four recover.

**Test.** `TestAnyFourMetaMembersRecoverOnceAFourthHasReturned`.

**Cost.** One more log entry. The quorum is three in both cases. Four voters remain for the moment between two changes.
