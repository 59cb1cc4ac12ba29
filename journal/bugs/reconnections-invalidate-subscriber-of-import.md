# Reconnections invalidate a subscriber that reads an import

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** An imported table replaced one that took over a tenth of each disk. The gateway of a consumer restarted three times while that read the import. Its slot was invalidated, on disks that were mostly free.
- **Cause:** A regression of [the limit for stalled slots](unreachable-archive-keeps-dropped-tables-on-full-disks.md). The cursor stands still during the whole import, and the count of interruptions never falls meanwhile.
- **Fix:** The three interruptions count only since the consumer last [decoded a record](connected-consumer-keeps-dropped-tables.md). One that fails in every attempt decodes records too, so twelve at one cursor remain a stall.
  Restarts of the gateway during a long export did the same to an archive. An archiver now counts as progressing until an attempt fails.
- **Rejected:** The furthest row of any attempt as the progress. Each attempt starts at the first row, so that stands still after a reconnection.
- **Test:** `TestOnlyConsumersThatProgressKeepDroppedTables`, and `TestOnlyFailuresStallAnArchiverEarly`.
- **Cost:** A consumer that fails in every attempt keeps dropped tables for two minutes instead of 30 s.
