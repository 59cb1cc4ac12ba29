# An uncommitted change of a sequence repeated values

- **Found by:** An independent tester of sequences and tools (a model).
- **Symptom:** After `RESTART` in an open transaction, another session passed the new start, and both committed the same IDs.
- **Cause:** Nothing stopped `nextval` under the old definition until the commit.
- **Fix:** `ALTER SEQUENCE` with any option but `OWNED BY`, the same options in `ALTER TABLE`, and `TRUNCATE ... RESTART IDENTITY` in a larger transaction take the sequence's lock. The write fence of a nameless catalog entry announces it, so `nextval` and `setval` learn of it from the catalog that they already have, and wait.
- **Test:** `TestUncommittedSequenceChangeBlocksOtherSessions`.
- **Cost:** Other sessions wait, as in PostgreSQL. The change makes one more catalog commit, and takes 100 ms if gateways may have reserved values. `nextval` makes two lookups in memory for each value, and no further round trip. Two million calls took 4.01, 3.71 and 3.56 s before, and 4.65, 4.74 and 4.61 s after, in alternating runs on a shared machine; other commits differ too. Gateways of d01c3c0 skip the entry, and do not wait.
- **Failed attempt:** An entry without a descriptor made `admin check` fail, also that of d01c3c0 (`TestCheckAndStatusSkipLockOfSequence`).
- **Rejected:** A compare-and-set of the counter would fail every such migration beside inserts, and misses reserved values. The fence of the sequence's table would abort writers that take no value.
