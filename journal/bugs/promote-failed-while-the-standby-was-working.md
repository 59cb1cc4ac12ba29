# `admin promote` failed while the standby was working

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** Beside a live primary, with 0.55 s for each request to S3, the command failed after 15 s and suggested `--force`. The standby became writable after 43 s.
- **Cause:** The command counted only applied log files as progress, and the standby applies none while it overtakes the primary.
- **Fix:** It waits for a minute without such a file while the standby's heartbeats report no problem.
- **Test:** `TestPromotionWaitsForASlowStandby`.
- **Cost:** If the archive does not respond, the command can take that minute to fail.
