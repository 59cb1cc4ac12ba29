# An insert reported a duplicate of a deleted row

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** `INSERT` gave 23505 for a key that a large transaction had locked with `FOR UPDATE` and then deleted, even after that had
  committed.
- **Cause:** An insert does not wait for a holder that has only locked the key. The leader judged that from the holders in memory, and the
  deletion had spilled to disk.
- **Fix:** The spilled intents of the key count too. The other decisions that ignore them only send the statement to its snapshot.
- **Test:** `TestInsertWaitsForASpilledWriteOfALockedKey` in `store/locktable`.
- **Cost:** None.
