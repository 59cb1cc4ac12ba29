# Large writes

## Problem

On 4 cores with three stores of 220 MB, an `UPDATE` of 3 million rows took 20 s, a `COPY` of 5 million rows with one index 100 s, and its resolution about as long.
Beside `peak`, that `UPDATE` did not end within 310 s.

## Roofline

An entry is written twice on each replica, as an intent and as a version, and a third time within its prepare's record. Memtable and flush cost about 1 µs per entry
([bulk loading](bulk-load.md)), so the `COPY` needs 30 CPU seconds until its commit. It took 320.

## Cost in the stores

CPU seconds of the three stores, one run each on a busy machine, where equal work varied by a third. Each row includes those above it.

| Change | `UPDATE` | Index build after it | `COPY` |
| --- | --: | --: | --: |
| None | 61 | 79 | 322 |
| Tables end at the bounds of bulk spans; a statement's own scan does not end the deferral of compactions; deletions and non-unique entries skip the search of their own transaction's spilled intents | 39 | 36 | 182 |
| Compactions wait for 48 sublevels with a memtable of 10 MB, not 8 | 45, 41 | 46, 35 | 107, 111 |
| Blocks of 16 KiB in L0, and no compaction for 30 s afterwards unless there are pages | 42 | 40 | 130 |

The parts of the second row were not measured alone. Before the third, 5 MB of a scattered index was merged again and again into up to 85 MB.
The fourth shows no gain here. The next table favors it slightly, but the large blocks were removed again: after an `UPDATE` of the rows that pages read,
most of their keys miss the block cache, and reading those blocks took 29% of a store.

Seconds of `ordex bench disk-bulk --queries alone`, 5 million orders, on tmpfs. One run each, at the same time on separate cores of a 32-core machine:

| | `UPDATE` | Index build | `COPY` | Backup, mostly the `COPY`'s resolution | `DELETE` of 2 million |
| --- | --: | --: | --: | --: | --: |
| 923b2079 | 28.2 | 26.8 | 88.8 | 87.1 | 16.0 |
| Without the fourth row | 25.4 | 17.6 | 53.6 | Failed after a range move | |
| All | 25.9 | 14.2 | 50.1 | 55.5 | 19.8 |

That missed the aim of twice the speed. With [fewer allocations](bulk-pacing.md#pages-after-a-large-update), three runs with 4 million orders gave medians of 10.8 s against 22.2 for the index build,
and 35.8 against 79.3 for the `COPY`. The `DELETE` took 7.4, 13.1 and 15.1 s against 13.7 and 21.3, beside the merges of the `COPY`. A deep L0 also has a price: Pebble allocates each iterator's levels
anew, which was half of a store's allocations beside pages.

## Less garbage and fewer rewrites

CPU seconds of one store, from single profiles on a busy machine. The changes ran together, so each row gives only the function that it concerns.

| Cause | Change | Before | After |
| --- | --- | --: | --: |
| The heap's limit left about 4 MB for garbage, so the `UPDATE` caused 30 collections a second, which emptied the buffer pools | At least 24 MiB of garbage, later lowered to 16, and a pooled copy of each spilled prepare | 5.8 | 0.5 |
| Pebble extends a compaction of small tables over neighbours that overlap nothing | It is told that the disk has no room for that | 2.5 | 0.1 |
| The prepares of a `COPY` are applied out of order, so one interval per index excluded few keys, and the filters were saturated | 128 intervals | 4.9 | Under 0.5 |

Moves after a `COPY` logged its versions again, and surveyed the whole extent. The leader now merges first, and large extents keep their summaries. Neither was measured alone.
Compacting a load at 16 sublevels instead of 48 failed: 18 s for the `COPY` against 4.6.

[The manual](../../docs/performance.md#bulk-work) has the times. The `DELETE` gained nothing measurable: its cost is the memtable, flushes and compactions of 4 million intents.
Its earlier figures included the merges of the `COPY`, so the scenario now waits until the servers are idle.

## Restarts

A conflict made the statement lock all its rows, undo its writes and repeat them.

| Option | Verdict |
| --- | --- |
| Evaluate only the changed row again, as PostgreSQL does | It gives up the promise that a statement sees one snapshot. |
| Ask the stores for the rows that changed between the snapshots | It needs a new kind of read, and the planner's proof that a row's writes depend on nothing else. |
| Read everything again, and compare a digest of each row's writes with those of earlier attempts, in order | Chosen. It costs 8 bytes a row and a second scan, and falls back to the undo at any difference. |

A digest has 64 bits and a random seed, and is compared only with the next one of each earlier attempt. Primary keys are sent before the other entries, so that a skipped row leaves none.
For 800,000 rows beside 100 writes a second on a busy machine, the first attempt took about 40 s, and the second 8 s, in which it sent 2,698 rows.

That run also showed why such a statement did not end. After two conflicts it pauses the table's updates, which changes the catalog. The third attempt's tentative snapshot was
then outdated, and that rolled back the whole statement, with its locks.

## Writers after the commit

A spilled intent blocked its row until the resolution reached it, which pacing makes later. A waiter now has its key resolved at once. That works only for a resolution in
key order: one in log order would write the version again, perhaps after a newer one has been merged into a file.

## Not built

Spilled intents as sorted files outside Pebble, which become segments at the commit, would write each entry once. Readers and lock checks would need an index over them.
