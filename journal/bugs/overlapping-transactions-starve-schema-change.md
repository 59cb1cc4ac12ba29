# Overlapping transactions starved a schema change

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** `ALTER TABLE` never got its lock beside two sessions with overlapping write transactions of 8 s.
- **Cause:** A waiting lock stopped new writers for at most 5 s at a time.
- **Fix:** The time has no limit. It doubles after each attempt, and grows at once to twice the shorter of the last two waits for long
  transactions.
- **Test:** `TestSchemaChangeGetsItsLockBesideOverlappingTransactions`.
- **Cost:** Beside such transactions, new writers wait for as long as the remaining ones take, as in PostgreSQL. A single idle transaction
  still stops no other.
