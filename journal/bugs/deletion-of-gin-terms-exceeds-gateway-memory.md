# Concurrent writes of rows with very many GIN terms exceed the memory limit

- **Found by:** An independent tester of transactions and memory (a model). Release 0.4 has it too.
- **Symptom:** 60 sessions that each delete a row with 100,000 terms take a gateway with a limit of 128 MiB to 676 MiB. Inserts of 200,000 terms reached 194 MiB.
- **Cause:** The extracted terms of a row, up to 16 MiB, are not charged. Its buffered deletions are charged only after the whole row.
- **Open:** No fix was attempted. The check that large insertions have begins at 8 MiB of keys, which these rows do not reach.
- **Left to try:** Reserve an estimate from the size of the indexed values before `TermList.Extract`, and let `DeleteRow` fail.
- **Test:** `deletion_of_gin_terms_exceeds_gateway_memory.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
