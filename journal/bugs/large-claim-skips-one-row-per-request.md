# A large SKIP LOCKED needed two round trips for each row that it skipped

- **Found by:** An independent tester of transactions and memory (a model). Release 0.4 has it too.
- **Symptom:** After 16,384 locks, a claim of 20,000 jobs did not pass 15,000 locked ones within 10 s.
- **Cause:** Further locks are prepared. A leader refuses a prepare for the first key that another transaction holds in its memory, and names only that one.
- **Fix:** After such a refusal, one request that takes no lock reports all unavailable keys of the batch. That claim then took 0.2 s, in one run.
- **Test:** `TestDeferredWrites/LoggedClaimSkipsManyKeysAtOnce` in `kv/transaction`, which fails without the fix.
- **Cost:** One more request after each such refusal.
- **Limit:** A transaction that has met a store whose memory for locks is full still skips one such row at a time.
