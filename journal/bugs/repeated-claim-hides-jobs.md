# Some repeated SKIP LOCKED statements still hide jobs

- **Found by:** The developer of the fixes to [restarted](restarting-claim-hides-jobs-while-it-runs.md) and [retried](retried-claim-hides-its-lost-jobs.md) claims (a model), as what they leave.
- **Symptom:** A claim locks a job, runs again, and returns others. Other workers have skipped that job meanwhile. It is available again when the statement ends.
- **Cause:** A restart keeps no room for a row that has changed, nor in a statement that claims per outer row, from several tables, or with a call such as `pg_try_advisory_lock(id)`, nor beyond 256 KiB of keys.
  Outside a block, a claim that has lost its locks is retried, since clients in autocommit rely on that.
- **Open:** Room for changed rows would scan the whole queue at most restarts. Passing over a row would keep its advisory lock until the transaction ends.
- **Left to try:** Evaluating the conditions for only the locked rows before the next attempt, as PostgreSQL does.
- **Test:** `repeated_claim_hides_jobs.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
