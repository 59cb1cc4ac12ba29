# An unsorted upsert locked a later row while it waited

- **Found by:** The developer of the fixes to locks (a model), as what they leave.
- **Symptom:** An upsert of the rows 2 and 1 held row 1 while it waited for row 2. In PostgreSQL row 1 is free.
- **Cause:** Inserts without `ORDER BY` lock in key order.
- **Fix:** One that has waited for 10 ms while it holds a later row releases its locks, and takes the awaited key first. It never waits longer while it holds
  that key out of order, so such statements do not deadlock. The eighth time it returns to key order and keeps its locks, so it cannot starve.
- **Rejected:** Row order in the first attempt, and key order after a deadlock. 24 upserts of the same 20 keys in random orders then completed 27 statements
  instead of 1,109 in a run of 5 s, some with a timeout of 10 s.
- **Test:** `TestUnsortedInsertHoldsNoLaterRowWhileItWaits` in `sql/transaction`.
- **Cost:** Those upserts completed 1,083 statements against 946 before, and with 20 of 100 keys 879 against 983 (one run each, on a busy machine).
