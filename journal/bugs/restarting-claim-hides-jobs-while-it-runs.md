# A restarted SKIP LOCKED hid jobs while it ran

- **Found by:** An independent reviewer of the fixes to locks (a model).
- **Symptom:** A claim locked job 2, restarted, and returned two newer jobs. Until it ended, another worker skipped all three. In PostgreSQL it skips only those that the claim returns.
- **Cause:** A restart [keeps its locks](restarted-claim-keeps-logged-locks.md), but preferred those rows only within one batch of candidates, and only if one call had locked them all.
- **Fix:** The next attempt keeps room under its limit for each such row that is unchanged, and passes over newer ones until it has reached them. If the input ends first, it restarts once more without that.
- **Rejected:** Releasing at the restart, which lets others skip jobs too. Keeping room for changed rows, which mostly match no longer: each such restart would scan the whole queue.
- **Test:** `TestRestartedClaimReturnsTheJobsThatItHasLocked` in `sql/transaction`, which failed without the fix.
- **Cost:** A restart whose first batch lacks an earlier row makes one more call. If a condition on another table has dropped such a row, it scans the queue to its end (not timed).
- **Open:** [Some statements](repeated-claim-hides-jobs.md) still return other rows. This bug was not what [failed the history checker](retried-claim-hides-its-lost-jobs.md).
