# A SKIP LOCKED statement ended its connection after it had released its jobs

- **Found by:** An independent reviewer of the fixes to locks (a model), with queue workers that also update a hot row. It was a regression of [a fix](restarting-claim-hides-jobs-while-it-runs.md); no release had it.
- **Symptom:** Without a fault, 3 of about 1,050 claims ended in a panic that closed the connection, in each of two runs.
- **Cause:** A restart that releases all claims remembers their keys, to take them again. Later attempts counted those as held but unused. If these had found no job, they had no start from which to release. If they had found others, they restarted once more without need.
- **Fix:** The remembered keys are marked as released.
- **Test:** `TestClaimRestartsAfterItHasReleasedItsJobs` in `sql/transaction`, which failed without the fix.
- **Cost:** None.
