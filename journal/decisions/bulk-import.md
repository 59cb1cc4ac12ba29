# Bulk jobs: build each segment once, outside the log

`COPY` cost 19 to 40 µs of CPU a row, and more as tables grew, because every entry passed through three Raft logs, intents and
Pebble's compactions. 80 billion rows would have taken the fleet many hours. Unless they say otherwise, the figures here are CPU times
from a busy 32-core machine, for the shop with its indexes and three replicas.

## The shape

The target is 300 senders and 300 one-core stores, with index entries that scatter over 130,000 ranges.

| Option | Verdict (from estimates; only the last was built) |
| --- | --- |
| One run per range and batch | A batch has about 10 entries for each range. |
| One run per store and batch, merged there | Tens of thousands of runs per store need a second merge level, which decodes and compresses everything again. |
| Unpartitioned runs first, which give an exact sample | It reads the input once, but adds a pass, and a network hop for a remote gateway. |
| **Sample, then partitions that fit memory** | A store appends blocks without decoding them, and sorts each entry once. A wrong sample costs an external sort, not a failure. |

Three decisions removed most of the protocol. The ranges of an open job cannot move, so an attachment is never routed again. Runs are
not synced, because counts that meta holds reveal any loss before a file is attached. And a partition's runs are freed only when meta
requires its attachment, so a re-formed group needs only the same request again.

The price is that files are read twice, and that a store which is lost for good restarts the job.

## Compression of runs

Blocks of a real import, per order with its three line items and two index entries. A byte on the fleet's network costs 15 ns.

| Codec | Bytes | ns to compress | ns with the network |
| --- | --: | --: | --: |
| Shared key prefixes only | 162 | 0 | 2,440 |
| zstd, fastest level | 73 | 1,240 | 2,340 |
| zstd in C | 73 | 700 | 1,790 |
| S2, then Huffman | 78 | 770 | 1,940 |
| Segment pages | 67 | 2,580 | 3,580 |
| **S2** | 90 | 310 | 1,670 |

The guess had been that segment pages would win, since they are the smallest. They were the worst.

## CPU, step by step

10 million orders on three stores, in µs per row over all processes. Single runs, except for the last two rows.

| Change | Total | Gateway | Stores |
| --- | --: | --: | --: |
| First version | 2.97 | 1.28 | 1.39 |
| Mapped, reused sort buffers, and prefetching of sorted entries (measured together) | 2.60 | 1.10 | 1.22 |
| S2 for zstd | 2.31 | 0.81 | 1.22 |
| Cells and fields written in place, against store-forwarding stalls: dropped | 2.33, 2.45 against 2.32, 2.38 | | |
| Huge pages for 144 MiB batches: dropped | 2.30, 2.25 against 2.29, 2.27 | | |

On an idle machine, three alternating runs of 30 million orders went from 2.45-2.96 to 2.16-2.28 µs, and a store's peak memory from
2.5-3.5 GiB to 0.7. The profiles are now flat: no function has more than a tenth. Encoding segments is 0.6 µs, parsing and encoding rows
0.35, and the generator 0.25.

On other schemas the import does not reach half of PostgreSQL 18's `COPY` and `CREATE INDEX`, which keeps one uncompressed copy. Six
million unsorted CSV rows took 4.8 µs a row against 4.9 with a UUID key and one index, and 5.9 against 4.4 with two text indexes. The
gateway alone takes 2 µs there, and encoding text most of the stores' time.

## Machines of different speeds

On one-core virtual machines the first version idled for over a minute at a barrier, since machines differ by a factor of two. Now the
shop's drivers claim parts, its tables overlap, and an idle store builds another's partitions from the streamed runs. With one of six
local machines held to 35% of a core, 30 million orders took 90 s instead of 118, and that machine did half as much as each other one.
The three changes were measured only together, in one run each.

## Queries during a job

p99 of `newest` on three one-core stores, as a multiple of the same round without a job, in three rounds on a noisy machine:

| Job | Pauses between entries | Also within a batch of pages |
| --- | --- | --- |
| Import | 1.8, 2.3, 1.8 | 1.3, 2.0, 1.5 |
| `CREATE INDEX` | 0.9, 1.8, 1.7 | 0.8, 1.6, 1.4 |
| Backup | 1.1, 1.1, 4.4 | 1.0, 1.0, 2.0 |
| Restore that rewrites | 2.7, 2.9, 3.1 | 1.5, 1.9, 3.0 |

On an idle machine, at 1,000 pages a second, the same p99 was 6.0 to 20 ms without a job (median 6.9), and had medians of 8.8, 6.8, 7.4 and 7.4 in the four
jobs. Stores with 11 cores were not paced at all, and a restore took their p99 from 12-15 ms to 40-84. Paced, it was 8.0, 8.4 and once 108, against 8.7-10.1; the outlier is unexplained.

## Backups

Files are named by their checksum, so an incremental backup is a full one that skips the files that exist. After 1% of the orders and
line items changed it wrote 1.1% of the first. A minute later it wrote 24%, because the stores had merged the two indexes, in which a
changed row counts twice. Idle stores no longer merge so small a change, and that backup now writes 256 KiB.

Keys hold their index ID, so a restore under new IDs rewrote every file: 1.04 µs a row against 0.23, and 0.73 with the faster writer. It keeps the IDs
that the cluster has never used, and otherwise replaces only the first stream of each page, for 0.26. Ranges with a delta are still rewritten, since an extent has only one file.

A second backup of unchanged rows sometimes wrote 16 KiB. Comparing manifests showed why: 21 s after the load, a store merged the shop's few inserted
settings with the adjacent small extent.

## Partition, and sort once

The first version cost 2.2 µs a row with a flat profile. A row is 1.5 entries, 10 cells and about 55 bytes. At 10 ns for each cell
in each of four passes (generate, parse, encode, split) and 1 ns a byte for copies, compression and hashes, the floor of this row-at-a-time design is
about 0.7 µs. On the fleet, 60 network bytes a row add about 1 µs, which none of this changes.

10 to 15 million orders on six cores, one run each, so differences under 0.1 are noise:

| Change | Total | Gateway | Stores |
| --- | --: | --: | --: |
| Before | 2.27 | 0.82 | 1.15 |
| Senders encode into partitions, and do not sort | | 0.65 | |
| Stores split cells by position, and visit entries during the sort | 1.82 | | 0.90 |
| One pass over binary rows, recent ranges, smaller partitions, and no SHA-256 at the source of a copy (together) | 1.50 | 0.55 | 0.71 |

Unsorted blocks share shorter prefixes: a store allocated 107 bytes of blocks per order, where the blocks had been 90.

With the 400,000 ranges of the full size, finding each index entry's partition then took a third of the gateway, all in cache misses.
Advancing 128 binary searches together cut an order from 3.3 to 1.9 µs there. Small runs had hidden that cost.

Six machines of one core imported 10 million orders in 24 s, and idled for 6.5 s of it. The pacer slept for a ninth of the time even without
queries, and each driver chose its own order of tables, so builds overlapped little. With a yield through the network poller, a fixed order and the first
changes above it took 17 s, with 2.7 idle. Stealing from slow stores early was chosen from arithmetic, and has not been measured alone.

No gain: a word-at-a-time search for delimiters and a direct path for UUIDs (gateway 1.89, 1.76, 1.42 against 2.00, 1.89, 1.36), both dropped. The
first branch-free symbol encoder was no faster on addresses, since its dependency chain was as long as the mispredictions that it avoided.

The final costs on other schemas are in `docs/import.md`. Half of PostgreSQL's stays out of reach: with prose, the symbol encoder is 17% and S2 11%, for
work that PostgreSQL does not do, and nothing else exceeds 5%.

A store's memory still rises with the size of a small import, from 102 to 163 MiB on one core between 2 and 20 million orders. The heap needs a few seconds to
reach four times its live size, and a sort takes at least a whole range. Smaller partitions and reused writers lowered both ends by a third, but not their ratio.

## Foreign keys

The import needed no new rule in meta. A transaction that removes a parent locks its children, and so already counts as a writer of the empty table, which conflicts
with the publishing commit. Validating 3 million rows against 200,000 parents added 1.7 s and 0.6 µs a row, in one run.

## A lost store

The farm took 3 of 300 machines in one run, so a long import will probably lose one, and that restarted the job.

| Option | Verdict |
| --- | --- |
| Send every run to two stores | Adds 40% to the network bytes of every import |
| Resend only the parts that the store had | Index entries scatter, so that is every part. |
| **Finish the round, then read the parts again and keep only the lost entries** | Costs 2% for a digest, and after a loss the parsing again |

With one of nine machines frozen while loading, and while building, the same jobs ended after 61 and 48 s, most of it the timeout, and `admin check` passed.
That run also showed that drivers refused the finished shop, because the lost shard had never recorded its end.

## A lagging replica

In an import of 20 billion orders, one slow store of 300 fell behind in all its 12 groups. For over 10 minutes it received 35 MB/s and attached nothing. An append
waited for the files of all its entries, and a fetch referenced only the missing ones. Once a fetch took longer than the grace period of a minute, the
others expired, and each fetch undid the one before. A longer grace period would only move that limit. Now a replica appends the entries that precede the first missing
file, fetches for 16 entries at a time, and references the other files meanwhile. In a simulation with 240 entries it copies each file once, where the old code timed out.

That store also stalled the job. Its build queued for the pacer behind 34 fetchers, so a store now runs two fetches at most, and without queries a job has its own
slice. Scans waited for the log while holding the only worker, and the job failed before it tried another replica. They now wait outside the pool, and one failure
moves all tasks of a store. The gain for a lagging store has not been measured. Three healthy one-core stores imported 5 million orders in 8.8, 9.1 and
9.4 s, against 8.6, 9.7 and 10.4 before.

## Plain COPY

Three schemas with two or three indexes, beside PostgreSQL 18, in single runs:

| | Ordex | PostgreSQL |
| --- | --- | --- |
| `COPY FROM`, 500,000 rows | 1.7-3.0 s, 15-29 µs of CPU a row | 2.6-6.1 s, 5-13 µs |
| `COPY FROM`, 1,000 rows | 11-16 ms | 5-17 ms |
| `COPY FROM`, 10 rows | 2.9-4.0 ms | 0.6-0.7 ms |
| `COPY TO`, 500,000 rows | 0.2-0.4 s | 0.3-0.5 s |
| `COPY TO`, 10 settled rows | 0.46 ms | 0.13 ms |

The small cases are the worst, but take exactly as long as the same `INSERT` (2.8 ms) and `SELECT` (0.46 ms), so nothing in `COPY` causes them. Three
replicas' memtables and flushes are 60% of a large load's CPU, and the writes already arrive sorted.

## A mistake

A duplicate primary key also duplicates the keys of the other indexes. Whichever partition was built first reported it, sometimes as
a violation of an index with a NULL key, at line 0. Only entries that carry a line are checked now.
