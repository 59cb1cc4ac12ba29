# An insert waited for a large DELETE that had not deleted its key

- **Found by:** The developer of the fixes to locks (a model), as what they leave.
- **Symptom:** A `DELETE` of 50,000 rows restarted after another transaction had deleted half of them. An insert of a key of that half waited for its
  transaction. With 5,000 rows it did not.
- **Cause:** A prepare turned each write with a conflict into a logged lock, which a restart keeps. Only [locks in memory](insert-waits-for-delete-that-deleted-nothing.md)
  were released, and not by a restart that keeps its writes.
- **Fix:** From cluster version 5 on, a conflict with a deletion leaves no lock. A restart that keeps its writes has the leaders release the deleted rows that it has waited for.
- **Test:** `TestRestartedLargeDeleteReleasesRowsThatAreGone` in `sql/transaction`.
- **Cost:** Such a restart makes one call to each group in which the statement has waited.
