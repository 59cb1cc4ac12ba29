# Some repeated SKIP LOCKED statements still hide jobs

- **Found by:** The developer of the fixes to [restarted](restarting-claim-hides-jobs-while-it-runs.md) and [retried](retried-claim-hides-its-lost-jobs.md) claims (a model), as what they leave.
- **Symptom:** A claim locks a job, runs again, and returns others. Other workers have skipped that job meanwhile. It is available again when the statement ends.
- **Cause:** A restart keeps no room in a statement that claims per outer row, from several tables, or with a call such as `pg_try_advisory_lock(id)`, nor beyond 256 KiB of keys.
  A claim of 1,024 rows or more keeps none for a row that has changed, which is [fixed for smaller ones](restarting-claim-hides-changed-job.md) from [cluster version 5](claim-misses-changed-job-during-upgrade.md) on.
  Outside a block, a claim that has lost its locks is retried, since clients in autocommit rely on that.
- **Open:** Passing over a row would keep its advisory lock until the transaction ends. A key alone does not tell which outer row had claimed it.
- **Tried:** The fix for changed rows at every size. A claim of several batches then restarts at its first one, and `TestClaimRestartsAfterItHasReleasedItsJobs` no longer reaches the release that it tests.
- **Left to try:** That, with another way to reach the release. Room for each outer row, by the values of its parameters.
- **Test:** `repeated_claim_hides_jobs.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
