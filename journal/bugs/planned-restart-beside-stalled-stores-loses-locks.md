# A planned restart beside stalled stores lost row locks

- **Found by:** The developer of admission (a model), on an overloaded machine. Pausing the two other stores for 2.2 s around the SIGTERM reproduced it.
- **Symptom:** 36 of 180 transactions that locked a row during the store's drain got 40001.
- **Cause:** Only a transfer of the leadership paused and logged the lock table. With no eligible successor, the store granted locks until it exited, and held back their
  records behind four unacknowledged rounds. Also, a successor that campaigned late deposed a leader that had resumed granting.
- **Fix:** A draining store prepares the transfer even without a successor, and holds back no proposal. A leader whose successor does not take over ends its term while its table is still paused.
- **Test:** `TestDrainWithoutASuccessorSendsItsPreparation` and `TestLateSuccessorDoesNotDeposeALeaderThatHasResumed`, which were seen to fail without the fix. The reproduction then failed none of 180.
- **Not reproduced:** A 40001 some seconds after a zone returns: six cuts of 8 s under 24 clients gave none after the return. The late successor would explain it.
- **Cost:** Writes to a draining store's groups wait from the SIGTERM until a successor leads. A failed transfer costs an election.
