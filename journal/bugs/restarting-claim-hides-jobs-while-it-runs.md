# A restarted SKIP LOCKED hides jobs while it runs

- **Found by:** An independent reviewer of the fixes to locks (a model).
- **Symptom:** A claim locked job 2, restarted, and returned two newer jobs. Until it ended, another worker skipped all three. In PostgreSQL it skips only those that the claim returns.
- **Cause:** A restart [keeps its locks](restarted-claim-keeps-logged-locks.md), and only the end of the statement releases those of the rows that it does not return.
- **Open:** No fix was attempted.
- **Left to try:** Always returning the locked rows that still match, instead of newer ones. Releasing them at the restart lets others skip jobs too.
- **Test:** `restarting_claim_hides_jobs_while_it_runs.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
