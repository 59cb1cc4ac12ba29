# Savepoints kept the keys of deferred checks outside the memory pool

- **Found by:** An independent tester of transactions and memory (a model). Release 0.4 has it too.
- **Symptom:** A load that took a savepoint after each batch, and then ran `SET CONSTRAINTS ALL IMMEDIATE`, grew the gateway without a bound.
- **Cause:** A savepoint has the queue of checks. Only the transaction's current queue was counted.
- **Fix:** `SET CONSTRAINTS` charges the savepoints for the keys that it has checked.
- **Test:** `TestSavepointsAreChargedForCheckedKeys` in `sql/session`, which fails without the fix.
- **Cost:** Such a load gets 53000 unless it releases its savepoints. With a limit of 128 MiB, that was in the 21st batch of 1,000 keys of 960 bytes.
