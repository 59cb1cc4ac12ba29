# Merging the delta into segments

**Problem.** Rows that arrive by `INSERT` or `COPY` have to reach segments without stopping the log, and old versions have to go.
The first release deleted them in a logged command. After an update of a million rows that took 97% of a store's CPU, inside apply, for two minutes.

All figures are from a shared 32-core machine with a load of 50 to 140, so only CPU times and large ratios count.

## Decisions

| Question | Chosen | Rejected, by reasoning alone |
| --- | --- | --- |
| Files above one key | One | Levels of files write less, but each costs a device read or a resident filter: 2 bytes for each of a store's 1.2 billion keys |
| Who merges | Each replica | A leader that ships its file keeps the replicas identical, but a merge then needs the network and a log entry |
| Garbage collection | Only merges | A second pass inside the delta needs the list of superseded keys, which is a second write for every update |
| Removing merged versions | In parts: read without a lock, capture concurrent writes, install under the lock | One batch writes every newer version again while apply waits, which is 10 s of a load |
| A reader's view | A counted pointer that is checked again after the cursor opens | A Pebble snapshot for each request, although 99.8% of `peak`'s items never search the delta |
| Uniqueness checks in files | The leader reads before it proposes, and logs what it found | Prefetching on every replica triples the reads, and a follower learns the keys too late |
| Files that old log entries name | Truncate the log through the entry once the list drops the file | Waiting for truncation by size: an idle cluster would keep a dropped table for good |

## What the first version cost

`workload init --orders 2000000 --copy` on three stores, until everything had settled, one run each:

| | CPU of the stores when the load ends, s | When settled, s | Disk per store, MB |
| --- | --: | --: | --: |
| First release | 107 | 165 | 466 after 15 s |
| First merger | 126 | 254 | 113 in segments |
| With the three fixes below | 107 | 206 | 114 in segments |

Each fix's share is from the profile of one store, before and after:

- **Filters, 9.9 s to 1.2 s.** A filter grew fourfold for each level, and every insert probed all levels for a duplicate: seven cache misses.
  It now grows eightfold, probes only the newest level, and gives up at 600,000 keys.
- **Surveys, 9.2 s to nothing.** After each file, the rest of a large extent was counted again. It now keeps its summary, less what was merged.
  That time overlaps with the filters'.
- **Seeks, 7.3 s.** The cursor sought past a version that was too new. With ten sublevels in level 0 a step is far cheaper.

Data of the first release settled in 30 s.

## Deleted rows

| | First release | Now |
| --- | --- | --- |
| `min(id)` after deleting a million rows | 13 s | 1.1 s while the delete resolves, then 0.25 s, and 2 ms after 12 s |
| Deleting the 1,000 oldest rows, 400 times | 147 ms, rising to 852 | 25 ms, rising to 92 |

Tombstones above the watermark remain, about 150,000 in the second test. Only a shorter `--gc-delay` removes them sooner.

## Wrong guesses

- The first merge read from the empty key to no end. The cursor took that for a span under one prefix, found nothing, and the merge then deleted
  everything. The model test, the SQL comparison and the fault test all failed. A merge now also decodes its file before listing it.
- Idleness was a timer in each extent. Every split started it again, so a large delta settled one piece per 20 s. It is now a timestamp of the group.
- Pausing a copy's goroutine after each millisecond was expected to protect reads. On one-core machines moves still ran at 94 MB/s in all,
  with a read p99.9 of 89 ms, because the kernel spends about 15 ns on each byte. Copies now have a byte rate while the store serves.

## A delta at its budget

With 1.6% of the orders changed, a serving one-core store used 0.60 cores instead of 0.27, and had a p99.9 of 48 ms. Merges took 18% of the core and the compactions
after them 8%: far more than the writes of `peak` need. A merge that only the budget demands is now followed by a pause, which shrinks as the delta grows.
Compactions got the short slices of other tasks, and the encoding of a text column, an estimated 2 ms, now yields too.
