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

## Backups

Files are named by their checksum, so an incremental backup is a full one that skips the files that exist. After 1% of the orders and
line items changed it wrote 1.1% of the first. A minute later it wrote 24%, because the stores had merged the two indexes, in which a
changed row counts twice. Idle stores no longer merge so small a change, and that backup now writes 256 KiB.

Keys hold their index ID, so a restore under new IDs must rewrite every file: 1.04 µs a row against 0.23. It therefore keeps the IDs
that the cluster has never used. Ranges with a delta are still rewritten, since an extent has only one file.

## A mistake

A duplicate primary key also duplicates the keys of the other indexes. Whichever partition was built first reported it, sometimes as
a violation of an index with a NULL key, at line 0. Only entries that carry a line are checked now.
