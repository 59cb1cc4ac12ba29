# An aborted transaction got a false duplicate key

- **Found by:** An independent tester of the core (a model).
- **Symptom:** After a change of meta's leader, a transaction that a move had aborted got 23505 for a key that it had deleted.
- **Cause:** The check that validates a duplicate is the one of [reads of own
  writes](aborted-transaction-reads-without-own-writes.md).
- **Fix:** The same.
- **Test:** The same.
- **Cost:** The same.
