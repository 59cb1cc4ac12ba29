# A blocked disk on the source of a move kept its range frozen

- **Found by** an independent tester of replication (a model).
- **Symptom.** An INSERT into the moving range waited for 589 s, although the group had elected another leader.
- **Cause.** The blocked store still answered pings, so meta waited for the 10 minutes of its transfer call.
- **Fix.** Meta abandons a call for a move once it has seen another leader twice, a second apart. A step at the source has 10 s.
- **Test.** `TestMoveIsCancelledWhenItsSourceHasAnotherLeader`.
- **Cost.** A handover of the source's leadership cancels a move.
