# A transaction's own setval fails its commit after an election

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** A lone transaction with `nextval` and `setval` gets 40001 at COMMIT if meta elects a leader meanwhile.
- **Cause:** The gateway took the transaction's own `setval` for another's change of the sequence.
- **Fix:** [Meta orders a reset with the users of its sequence](sequence-resync-misses-commit-in-flight.md), and the gateway checks nothing. At cluster version 2 it skips the transaction's own calls.
- **Test:** `TestOwnSetvalCommitsAfterElection`, `TestUserAtVersion2FailsAfterElectionOnlyForChangesOfOthers`.
- **Cost:** None.
