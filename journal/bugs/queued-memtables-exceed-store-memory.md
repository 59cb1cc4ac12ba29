# Queued memtables took a store above its memory limit

- **Found by** a developer who repeated the tests of memory limits (a model).
- **Symptom.** `TestStoreStaysWithinItsLimitWithFullCacheAndBulkUpdate` failed in 1 of 14 runs on a busy machine: a store peaked at 203 of 200 MiB, with 42 MiB in its page cache.
- **Cause.** The store compared its resident size with its limit only after a garbage collection. Between two collections it grew by 22 MiB, of which 20 were outside the heap.
  That matches the third and fourth memtable, which queue behind a slow flush, and exceeds the headroom of 16 MiB.
- **Fix.** It also compares them, and shrinks its caches, after each MiB of writes to Pebble. The same test then ran 12 times under the same conditions, with a highest peak of 189 MiB.
  Of the stores' peaks, 16 of 42 were 190 MiB or more before, and none of 36 after.
- **Test:** `TestWritesShrinkTheCachesWithoutACollection` in `store`, which fails without the fix.
- **Cost.** One read of `/proc/self/statm` per MiB written. Near the limit, the caches shrink earlier during a large write. The effect on speed was not measured.
