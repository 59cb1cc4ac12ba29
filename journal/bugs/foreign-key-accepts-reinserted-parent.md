# A foreign key accepted a parent that had been deleted and inserted again

- **Found by:** The simulation, in one of 100 seeds of `TestSingleShortFaultsAndCrashesCauseNoErrorInAnyWorkload`. It needs no fault.
- **Symptom:** At `REPEATABLE READ`, a child was inserted although its parent had been deleted since the snapshot, and another row had
  taken the key. PostgreSQL and 0.4 give 40001. No release had the bug.
- **Cause:** [An earlier fix](child-commits-after-its-locked-parent-is-deleted.md) made the leader keep the lock of a referenced key with a
  newer version. The query that then checks the parent found a lock of an earlier sequence, which counts as proof that the row was checked.
- **Fix:** The leader releases that lock again, unless a write of the same request has the key, and so has checked its versions.
- **Test:** `a child refuses a parent that was inserted again` in `sql/transaction`.
- **Cost:** None.
