# Intents and the cost of a write

## Problem

Every write is prepared and later resolved on three replicas. Stored key by key, an intent would triple the work in Pebble.
The same code has to take a checkout and a `COPY` of many gigabytes.

## First design

Intents in a B-tree in memory, each prepare stored as one record, and a spill to disk above a fixed size. The limits are
constants, not a share of free memory, because replicas must agree on how much a resolve command does.

Loading 8.1 million rows (12.4 million entries) on 12 stores took 244 core-seconds in the stores: 23% conflict checks,
20% the B-tree, 15% flushes and compactions, 13% the memtable.

## Changes

The machine was shared and overloaded, so these are CPU times, and differences under 15% are noise.

| Change | `BenchmarkBulkLoad`, µs per entry, 3 alternating runs | The load above, core-seconds |
| --- | --- | --- |
| First design | 8.1, 8.4, 8.8 | 244 |
| The first 16 key bytes inline in the B-tree | 8.1, 8.7, 8.9 | |
| A filter of recent commits, `PutNew`, and prepares stored only at checkpoints | 4.6, 4.7, 4.9 | 162, 166 |
| Large prepares as sorted runs, outside the B-tree | | 131, 130 |

The three changes of the third row were measured only together. They took `BenchmarkSmallTransaction` from 34 to 45 µs to
17 to 39 µs. On an idle 32-core machine the load then ran at 1.15 to 1.43 million rows a second in 6 runs.

- **Inline key bytes** were a wrong guess, and were removed. The tree still took 24% of the load with them.
- **Skipping the conflict check for non-unique index entries** looks safe, because the row's primary entry conflicts too.
  It is not: the check is also what refuses a late duplicate of a prepare that was already resolved. The filter keeps the
  check and only proves its answer without the disk.
- **SST ingest was not built.** An ingest is durable before the memtable that holds the applied position, so a replay would
  meet its own future versions and refuse the prepare. A flush before each ingest would fix that, at 10,000 rows a flush.
  Later work is in [bulk loading](bulk-load.md).
- **Deeper level 0.** On one core with 10 million entries, compacting at 10 sublevels instead of 2 cost 3.5 µs per entry
  against 5.2, but left 9 sublevels for every read. A base level of 64 MB cost 5.3. One run each; nothing was changed.

## Failures

**A load that began to spill never recovered.** Spilled intents were first stored only by key, and resolving a transaction
scanned those of all transactions. I had reasoned that few transactions are large. But the limit is also per group, so on 30
one-core stores ordinary 10,000-row transactions spilled, resolution slowed, and more of them spilled. Minutes after the
load, 5,000 transactions were unresolved and `peak` reached a quarter of its rate. Now a spilled prepare is also stored
whole under its transaction, resolution reads only those records, and new prepares wait for the backlog. The same load
went from 470,000 to 750,000 rows a second and left no backlog, and `peak` then held 6,000 queries a second at a third of a
core per store. Compactions were paced in the same change.

A single `COPY` of 2 GB then showed two more faults. Scans during its resolution stepped over the tombstones of all resolved
intents on every page, and 1.1 GB stayed on disk after the table was dropped, because single deletions do not make Pebble
compact. A scan of spilled intents is now bounded by the committed keys, and a large transaction ends with a range deletion.

**A reader could see an overwritten value.** One command resolved a transaction's intents in memory and on disk. Between
its batch and the removal of the former, a reader preferred an earlier write in memory to the version of a later, spilled
one. The single-threaded model test could not see it. It was found by reading the code, reproduced by
`TestConcurrentReadsSeeWholeCommits`, and fixed by resolving the two parts in separate commands.

## Asking meta for statuses

A reader that meets an unresolved intent asks meta. With `peak` at 8,000 reads a second on 6 stores, 6 s took 1,238 and 1,327
calls. Asking about all of the store's unresolved transactions in each call made that 449, 467 and 513. The saving in CPU
was within the noise.

## Naming commits in the request

Hot keys nearly always have an intent that is committed but unresolved. On 99 one-core stores at 20,000 reads a second, reads
waited for meta 415 times a second, with a p50 of 4 ms and a p99 of 16 ms. The gateway already has the answer: its snapshots list
each commit with its key prefixes and its last prepare in each group. A request now names the commits of the last 700 ms on its
prefixes. With 800 write transactions a second on three stores ([method](store-latency.md#method)), status calls fell from 11.8,
11.0 and 13.6 a second to 3.5, 5.7 and 2.9. The rest should be undecided transactions that a later prepare has overtaken.

Two designs were rejected without being built:

- **Saying that the list is complete** would settle undecided intents too. A repeated prepare has a log position but no intents,
  so that needs transaction IDs in the feed, which gateways of the earlier version could not decode. It would also make a missing
  entry a wrong answer, where now it costs one call.
- **Pushing statuses from meta** costs a packet per store and batch of commits.

## Readers and spilled intents

Every read of an index searched its spilled intents, and after an undo it stepped over the tombstones of all later keys with the same first column. An upsert of 100,000 rows
after `ROLLBACK TO` took over 30 s. Readers now skip the disk if the filter of spilled keys, which also holds their first columns, or the least and greatest spilled key exclude
their span, or if the resolution has passed it. The remaining scans are bounded. That upsert took 1.6 s, against 1.3 s the first time, in one run. The parts were not measured alone.
After a restart the filter is incomplete, and readers search until the spilled transactions have ended.
