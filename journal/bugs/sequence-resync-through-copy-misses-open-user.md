# A maximum that passes through another table misses a user

- **Found by:** An independent tester of the lock fixes (a model).
- **Symptom:** After RESTART, `INSERT INTO maximums SELECT max(id)` and a `setval` from `maximums` repeat the ID of a transaction that committed in between.
- **Cause:** A statement that wrote rows recorded no read, and the query of a `setval` hid the earlier reads.
- **Fix:** Every statement records its reads. They are ignored only if the query of the `setval` reads all their tables again.
- **Test:** `TestSetvalAfterRestartChecksMaximumOfEarlierStatement`.
- **Cost:** A `setval` of a constant after RESTART and an UPDATE of the table also waits for open users, and gives 55000 beside a gateway of d01c3c0.
