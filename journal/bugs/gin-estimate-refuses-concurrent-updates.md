# Concurrent updates of large documents in a GIN index got 53000

- **Found by:** An independent tester of [the fix for the memory of terms](deletion-of-gin-terms-exceeds-gateway-memory.md) (a model). It is a regression of that fix, and no release has it.
- **Symptom:** With a limit of 128 MiB, four sessions each added a key to several `jsonb` documents of 30,000 keys or 8,000 array elements. 7 of 16 statements got 53000, and none before that fix.
- **Cause:** Each row reserved the entries of all its old and new terms, although one changed. From the second row on, a statement holds memory and waits only a second for more.
- **Fix:** An update that keeps the primary key and the values of the entries reserves its two lists of terms, or the difference of the two estimates if that is more.
- **Measured:** All 16 succeed. 60 sessions that each replace all of 100,000 terms peak at 83 MiB, against 67 MiB without this fix and 327 MiB without either.
- **Test:** `TestUpdateOfFewTermsDoesNotReserveAllEntries`, which fails without the fix.
- **Cost:** The entries of an update that replaces most terms are again charged after the row, or from 8 MiB on.
- **Limit:** The lists still fill the pool. Of 32 updates of 8,000 keys in 16 sessions, 5 got 53000, against 11 without this fix and none without either. The load of the machine differed between those runs.
