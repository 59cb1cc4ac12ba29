# Wide rows exceed limit of small store

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** one session that inserts rows of 3.5 MB one at a time takes stores of 128 MiB to 157-194 MiB, and stores of 192 MiB to 224 MiB
- **Cause:** For 25 rows, or 88 MB, a store allocates 2.2 GB, 70% of it in Pebble's batches, flushes and compactions, where a block is as large as its row. The Go runtime holds up to 83 MiB, the binary 39,
  and other memory, presumably Pebble's blocks, up to 58 for moments. Between those peaks the store has 80 to 100 MiB.
- **Failed attempt:** One compaction at a time, no compression, and a compaction at each L0 sublevel with writes waiting at two gave peaks of 179 to 227 MiB in two runs.
- **Fix:** [Chunks, a budget and a row limit](../decisions/wide-rows.md).
- **Tests:** `TestSmallStoreStaysWithinItsLimitWithTheWidestRows` and `TestSmallestStoreRefusesRowsThatDoNotFit` in testing/memorylimit.
