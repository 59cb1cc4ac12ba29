# Concurrent reads of pg_locks exhausted meta's memory

- **Found by** an independent tester of overload (a model).
- **Symptom.** With 90,000 advisory locks, 200 readers took meta's leader from 64 MiB to above 1 GiB.
- **Cause.** Meta built the list for every request at once. A gateway reserved memory for a list only after it had arrived.
- **Fix.** Meta builds two lists at a time, and a gateway fetches one list of granted locks at a time. The others wait, and can be cancelled.
- **Tests.** `TestLargeRepliesAreBuiltAFewAtATime` in `meta`, and the trigger `lock listings` in `testing/memorylimit`.
- **Cost.** Readers of `pg_locks` on one gateway take turns.
