# A retried SKIP LOCKED did not report the jobs that it had lost

- **Found by:** A history checker with seed 1799545953. It passed 19 of 20 runs of 70 s on 81c2f02d. The failure was `available_job_skipped`, with 58 violations on two jobs.
- **Symptom:** For seconds, workers skipped jobs that no client received, and no claim failed.
- **Cause:** That run's history was not examined. A variant with twelve more queue workers failed 2 of 3 runs on 81c2f02d, with 140 and 21 violations, and a trace of each lock request explained the two jobs that were examined, one per run.
  A block's first statement had locked them, and then stalled for 14 s, in the first run under a pause of its gateway. Meta aborted the transaction after 5 s. The gateway then retried the statement, which returned other jobs.
  [Restarts](restarting-claim-hides-jobs-while-it-runs.md) were not the cause. With only the queue's clients and all faults, 18 of 18 runs passed, as did one of 40 s with the added workers; another was stopped.
- **Fix:** In a block, a statement that has tried `SKIP LOCKED` and has lost its locks fails with 40001, as the block's next statement would. The jobs are unavailable for as long as before, but as in PostgreSQL a failure accounts for that.
- **First attempt:** That alone passed 4 of 4 runs of the variant, but only 3 of 4 of the checker (87 violations on three jobs; two more runs were stopped). By its times, a claim had resumed after a pause of 16 s, found the
  queue empty and committed, with no request that showed its abort. So a statement whose claim has lasted over a second now also asks meta whether it is still pending.
- **Result:** With both parts, and the fix of restarts, the checker passed 20 of 20 runs of 70 s with that seed, on a machine with a load average above 100. A build of ffff8305, with the later fixes of locks, passed 6 of 6.
- **Rejected:** The same outside a block, where clients rely on the retry. That [remains](repeated-claim-hides-jobs.md).
- **Test:** `TestBlockReportsTheLossOfItsFirstClaim` in `sql/transaction`, which failed without the fix.
- **Cost:** A fault during such a first statement gives a 40001 that the gateway used to retry. A claim of over a second makes one more round of calls to meta.
