# A deadlock after a restarted SKIP LOCKED was never detected

- **Found by:** An independent tester of the fixes to locks (a model), with random large and small writers. It needs no fault. No release had the bug.
- **Symptom:** Ten transactions waited for over 85 s, most of them absent from `pg_locks`. One had claimed 29,231 rows with `SKIP LOCKED`; 1,500 are enough.
- **Cause:** [An earlier fix](skip-locked-skips-job-that-nobody-receives.md) told meta that the sequences of a claim's earlier attempts were released, although their logged
  locks remained. Meta ignores such holders.
- **Fix:** Sequences are reported only if none has a prepare. Otherwise the statement [restarts without its locks](restarted-claim-keeps-logged-locks.md).
- **Test:** `TestDeadlockOverAJobOfARestartedClaimIsDetected` in `sql/transaction`.
- **Cost:** That restart.
