# The deletion of an index ignored unreadable intents

- **Found by** an independent tester of the storage fixes (a model), by reading. It was not shown on a cluster.
- **Symptom.** A leader with a damaged delta could delete a dropped index that still had intents, whose rows then stay on disk.
- **Cause.** `Group.FindOwners` dropped the error of its cursor.
- **Fix.** It returns that error, and that of a halted group, so meta repeats the deletion. Commands, reads, exports, merges and loading already check their cursors.
- **Test.** `TestFindOwnersFailsOnDamagedSpilledIntents` in `store/mvcc`.
- **Cost.** The deletion waits for an intact leader.
