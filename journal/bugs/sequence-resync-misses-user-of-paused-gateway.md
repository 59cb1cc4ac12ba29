# A resynchronization misses a user on a paused gateway

- **Found by:** An independent tester of the sequence fixes (a model).
- **Symptom:** After RESTART and `setval` to the maximum, the ID of an open transaction on a gateway that was paused for 4 s is repeated.
- **Cause:** An incomplete list of sessions counted as having no users.
- **Fix:** It counts as having one. A gateway that meta has forgotten, after 15 s or an election, is in no list: it learns that from a new `registration_id` in the reply to its heartbeat, and then refuses the commit of a transaction whose sequence has since been changed or locked.
- **Test:** `TestSetvalAtVersion2FailsBesideUserThatCanCommit`, `TestUserOfForgottenGatewayFailsAfterRestartOfItsSequence`.
- **Later:** From cluster version 3, [meta checks the commits](sequence-resync-misses-commit-in-flight.md) instead.
- **Cost:** After a gateway's crash such a `setval` waits, or gives 40001, until meta forgets the gateway after 15 s. A transaction that spans both an election and a change of its sequence, even a plain `setval`, gets 40001. Its commit first sends a heartbeat if the last is 2 s old.
