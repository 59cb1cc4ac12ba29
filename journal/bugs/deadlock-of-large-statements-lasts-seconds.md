# A deadlock of two large statements still lasts seconds

- **Found by:** The developer of [the fix that limits their restarts](deadlock-of-large-statements-is-resolved-late.md) (a model), as what it leaves.
- **Symptom:** The 40P01 came after about 8 to 9 s on stores of 128 MiB, and after 1 s in PostgreSQL.
- **Cause:** Each statement first restarts three times, and every round prepares and undoes megabytes.
- **Open:** No fix was attempted.
- **Left to try:** Failing at once if each transaction needs a row of the other's earlier statements.
- **Test:** `deadlock_of_large_statements_lasts_seconds.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
