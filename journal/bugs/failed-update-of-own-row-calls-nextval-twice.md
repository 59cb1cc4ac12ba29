# A failing update of a transaction's own row calls nextval twice

- **Found by:** An independent reviewer of the fixes to locks (a model). No release has it.
- **Symptom:** After an earlier update of the row and another session's commit, `SET v = 10 + nextval('s')` failed a `CHECK` and advanced the sequence by 2. PostgreSQL advances it by 1.
- **Cause:** Such an update reads the deferred write without a proof of its lock, and restarts with the proof before it reports an error.
- **Open:** No fix was attempted.
- **Left to try:** Taking the proof first if the statement calls a volatile function.
- **Test:** `failed_update_of_own_row_calls_nextval_twice.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
