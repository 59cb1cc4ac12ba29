# A deadlock of two large statements still lasted seconds

- **Found by:** The developer of [the fix that limits their restarts](deadlock-of-large-statements-is-resolved-late.md) (a model), as what it left.
- **Symptom:** The 40P01 came after about 8 to 9 s on stores of 128 MiB, and after 1 s in PostgreSQL.
- **Cause:** Each victim took its first keys again at once, so the next cycle passed through a current statement too. Each statement restarted three times, and every round prepared and undid megabytes.
- **Fix:** A large victim first waits for the key that had blocked it, with only the locks of its earlier statements. A cycle through those then shows at once. The 40P01 came after 1.4 s (one run, on a busy machine).
- **Test:** `TestDeadlockOfLargeStatementsTakesOneRestart` in `sql/transaction`, which failed without the fix.
- **Cost:** Such a restart makes two more calls, and waits for that key even if its next attempt does not need it.
