# A resynchronization misses a commit in flight

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** RESTART and `setval` to the maximum repeat the ID of a transaction whose gateway is cut off during its COMMIT, across an election of meta.
- **Cause:** Safety rested on a list of sessions, and on a check by the gateway before it sent the commit. Each earlier patch of that list had left another hole.
- **Fix:** A commit lists the sequences that gave it values. A migration whose `setval` relies on rows stores a reset in the sequence's fence entry. Meta refuses whichever of the two comes second, so the list only decides how long the `setval` waits. A plain `setval`, and a change without such a `setval`, refuse no user.
- **Test:** `TestResetOfSequenceIsOrderedWithItsUsers`, `TestFirstCommitOfSetvalAndOpenUserWins`, `TestUserOfPausedGatewayFailsAfterRestartOfItsSequence`.
- **Cost:** A field in the commit, used from cluster version 3. The entry of a reset sequence stays in the catalog until the sequence is dropped. A user that outlasts the wait now gets the 40001, where the migration did.
- **Rejected:** Listing the entry among the tables of a commit needs no new field, but an entry for every sequence. Requiring no writes of the tables that were read would fail the migration beside any UPDATE.
- **Remains:** Until `admin upgrade` the list is the only protection, so its code stays, and so does this case.
