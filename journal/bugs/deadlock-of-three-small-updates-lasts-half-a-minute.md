# A deadlock of three small updates lasted half a minute

- **Found by:** An independent tester of transactions and memory (a model), with random locks. Release 0.4 has it too.
- **Symptom:** The locks of earlier statements formed a cycle of three transactions, two of which also wanted one more row. The first 40P01 came after 28 s, and in PostgreSQL after 1 s.
- **Cause:** Each cycle that meta found went through that row, so the two restarted 32 times each, which could not end the real one. Each restart also hid the third wait from meta for 0.9 s.
- **Fix:** From its second restart on, a victim first waits for the key that has blocked it, with only its earlier locks, as large statements already did. The deadlock then ended after 0.9 s, in two runs.
- **Result:** Two runs of 70 s of dense random locks on each build gave 277 and 222 deadlock errors for 4,298 and 3,207 ended transactions before, and 298 and 291 for 4,412 and 3,680 after.
  One run of each still had a statement that took over 4 s. Its cause was not examined.
- **Test:** `TestDeadlockBehindAContendedRowTakesFewRestarts` in `sql/transaction`, which fails without the fix.
- **Cost:** Each such restart takes and releases one more lock (not timed).
