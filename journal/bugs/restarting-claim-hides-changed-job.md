# A restarted SKIP LOCKED hid a job that had changed

- **Found by:** The developer of the fix to [restarted claims](restarting-claim-hides-jobs-while-it-runs.md) (a model), as what it leaves.
- **Symptom:** A claim locked a job that had been updated since its snapshot, restarted, and returned newer ones. Until it ended, other workers skipped that job. So it did with an unchanged job if the statement read its `WITH` query twice.
- **Cause:** The next attempt kept no room for a changed row, which mostly matches no longer. A second use of the query counted as a second claim, and those get no room.
- **Fix:** A claim of fewer than 1,024 rows restarts without the lock of a changed row. It locks such rows only after a result that was short, which keeps the promise that a free row is returned.
  It then keeps room for them, since that queue was read to its end anyway. The second use of a shared query adds no lock.
- **Rejected, without building it:** Evaluating the conditions for only the locked rows. A row that still matches but has moved to the end of the order would make each restart read the whole queue.
- **Result:** The history checker passed 3 of 3 runs of 50 s with only its queues and planned restarts, and 2 of 2 of 70 s with all clients and faults.
- **Test:** `TestClaimHoldsNoChangedJobThatItDoesNotReturn` and `TestRestartedClaimReturnsTheJobsThatItHasLocked` in `sql/transaction`, which fail without the fix. `TestClaimReturnsAJobThatKeepsChanging` bounds the restarts.
- **Cost:** A slow claim whose only jobs keep changing runs five times instead of two, and a claim of a nearly empty queue can restart once more (neither timed).
- **Open:** [Some statements](repeated-claim-hides-jobs.md) still return other rows.
