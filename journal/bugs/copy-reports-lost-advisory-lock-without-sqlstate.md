# COPY reports a lost advisory lock without a SQLSTATE

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After the loss of an advisory lock, psycopg raised an error of its own for `COPY TO`, instead of 55000.
- **Cause:** The locks are confirmed at the end of the transaction, after the command tag is sent.
- **Open:** No fix was attempted.
- **Left to try:** End an implicit transaction before the tag of its last statement, as PostgreSQL does.
- **Test:** `copy_reports_lost_advisory_lock_without_sqlstate.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
