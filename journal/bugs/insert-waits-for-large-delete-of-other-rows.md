# An insert waits for a large DELETE that has not deleted its key

- **Found by:** The developer of the fixes to locks (a model), as what they leave.
- **Symptom:** A `DELETE` of 50,000 rows restarted after another transaction had deleted half of them. An insert of a key of that half waited for its
  transaction. With 5,000 rows it did not.
- **Cause:** A restart keeps the locks that were logged as intents.
- **Open:** [Locks in the leader's memory are released](insert-waits-for-delete-that-deleted-nothing.md). Nothing was tried for logged ones.
- **Left to try:** Drop them in `convertToLocks`, from cluster version 5 on.
- **Test:** `insert_waits_for_large_delete_of_other_rows.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
