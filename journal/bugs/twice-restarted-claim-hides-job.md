# A SKIP LOCKED that restarted twice hid a job

- **Found by:** An independent tester of [the fix for changed jobs](restarting-claim-hides-changed-job.md) (a model), with random changes of a queue between the attempts of a claim. Some cases are regressions of that fix.
- **Symptom:** A claim locked a job, restarted, met a newer job that had changed, and restarted again. It returned other jobs, and until it ended other workers skipped the first one.
- **Cause:** The second attempt ended at the changed job. The third kept room only for the jobs that the second had reached.
- **Fix:** An attempt that ends at a changed job passes on the keys for which it was still keeping room.
- **Result:** 3 of 301 random claims hid a job before, and none of 644 now.
- **Test:** `TestClaimKeepsItsJobsThroughTwoRestarts` in `sql/transaction`, which fails without the fix.
- **Cost:** One pass over the keys of the previous attempt at such a restart (not timed).
