# setval after ALTER SEQUENCE repeated values

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** `ALTER SEQUENCE ... AS bigint` or `OWNED BY NONE`, and then a forward `setval` beside inserts, stored 996 IDs twice.
- **Cause:** Such a `setval` takes effect at the commit, and other sessions had passed its value by then.
- **Fix:** It takes the [sequence's lock](uncommitted-sequence-change-repeats-values.md).
- **Test:** `TestUncommittedSequenceChangeBlocksOtherSessions`.
- **Cost:** That of the lock.
