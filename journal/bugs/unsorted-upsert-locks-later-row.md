# An unsorted upsert locks a later row while it waits

- **Found by:** The developer of the fixes to locks (a model), as what they leave.
- **Symptom:** An upsert of the rows 2 and 1 held row 1 while it waited for row 2. In PostgreSQL row 1 is free.
- **Cause:** Only a statement with `ORDER BY`, and `COPY`, lock in the order of their rows.
- **Open:** [Row order](waiting-statement-holds-index-entries-and-later-rows.md) for every insert was tried. 24 upserts of the same keys in random orders then
  deadlocked and restarted until most timed out.
- **Left to try:** Row order in the first attempt, and key order after a deadlock.
- **Test:** `unsorted_upsert_locks_later_row.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
