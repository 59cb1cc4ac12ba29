# Erasure stalled beside steady writes

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** `admin erase` waited for minutes while a store took over 1 MiB a second and no query read.
- **Cause.** The scheduler defers compactions during a load, and deferred the manual one of the purge too.
- **Fix.** Nothing is deferred while a caller waits for a compaction. That includes the reclamation of space.
- **Test.** `TestPurgeRemovesTheKeysOfTombstonesDuringALoad` in `store/disk`.
- **Cost.** A load compacts more often during an erasure.
