# Pacing reads and writes

## Problem

A write that wakes a store costs as much as several whole queries (`transport.md`), and a Raft round costs more. Merging only
what happens to be queued left two writes per query at 12 stores, even at saturation.

The sections up to "Still missed" describe the first controller. [The second](#the-second-controller) was replaced by [today's](read-cover.md).

## The first controller

The interval is 15 µs (writes: 150 µs) times the recent peak of blocked sessions times the writes per flush, up to 4 ms (writes: 10 ms).
It ends early once 85% of that peak is queued. A rate-based controller was rejected on paper: one fast client has a high rate and
nobody to share a write with.

## Each option alone

Shared machine, servers on 4 cores, 400,000 orders, alternated runs. CPU µs per read over all processes. Latencies on this machine
say more about its other tenants, so they are left out.

| Load | Option | CPU per read | Writes per read |
| --- | --- | --- | --- |
| `newest`, 256 clients, 12 stores, no hot cache | Paced | 76, 92, 84, 90 | 0.04 |
| | Merging only | 119, 110, 134, 125 | 2.0 to 2.3 |
| `newest`, 512 clients, 96 stores, no hot cache | Paced | 163, 168, 155 | 0.27 |
| | Merging only | 174, 179, 182 | 1.1 to 1.4 |
| `peak`, 10,000 reads/s, 12 stores | Both paced | 287, 322, 336 | 0.10 |
| | Reads not paced | 379, 359, 360 | 2.3 to 2.5 |
| | Writes not paced | 360, 362, 357 | 0.10 |

Pacing has a price where cores are idle and clients are few. On a quiet machine with 8 cores, 64 clients and cold store caches, it
gave 9,000, 7,000 and 8,500 reads/s against 15,600, 10,600 and 13,800 without, for 2 to 9% less CPU.
`--pacing-interval=-1s` is for that case.

## What failed

- **The early flush ignored the write ceiling.** In a simulation with 100 stores and an open loop, it settled at 22,600 writes/s: with a
  short round trip, 85% of the blocked queries are queued after a short time. Now only a complete set of sessions may exceed the ceiling.
- **A longer interval at saturation** (commit `f15e86e`, removed in the next). It cut writes at 96 stores from 0.33 to 0.27 per read; the CPU
  difference was within the noise, and it adds latency where the p99 limit is nearest. The 96-store rows above were measured with it.
- **Flushing at 50% instead of 85%.** Two groups of clients then overlap: without the hot cache, 64 clients got 18,400 and 24,600 reads/s against
  13,700 and 19,800, at equal CPU. But an open loop could fall into a short interval and stay there (0.19 writes per read and 480 µs, against
  0.08 and 350 to 390).
- **A 25 ms write interval** saved 8% on `peak` in one run, and doubled the latency of a checkout from 38 to 78 ms. Not taken.
- **Sessions waiting for a row lock counted as concurrency**, which slowed the lock's holder (`write-conflicts.md`).

## Wide clusters

At 100 stores per zone the controller sent all of them at once every 8 ms. That is more than a slower gateway machine
carries, and even on a fast one the burst takes 7 ms, which every request pays. [The fleet's runs](fleet.md#a-one-third-model)
compare the options. Three were kept:

- **A write budget per flush, earliest deadline first.** Fixed quarters of the stores were measured, but a budget needs no
  threshold for "wide", and a write for a required request also carries that store's other requests. Up to 96 stores nothing rotates.
- **Narrow batches first.** An index scan needs one store, so it need not wait for a rotation.
- **A window of three flushes.** The replies pace a gateway whose link cannot carry the ceiling, which fell from 12,500 to 10,000 writes a second.

## Still missed

At 96 stores a query costs about 1.5 to 1.9 times what it does at 12 (149 to 199 µs against 76 to 114, not alternated). A page is then 26 requests
instead of 5, and each has its own header, inbox delivery and group check. Sharing one header between the requests of a flush was not tried.

## The second controller

The first had a constant per write, a ceiling, a size per flush and a window of flushes, all tuned on one slow network. On
loopback, 300 stores therefore still had a 12 ms rotation, and `newest` missed 20 ms at the median. Now the interval and the CPU
limit come from the median duration of a write, and a window bounds the writes that are queued in the network.

### What failed

- **A rate from the queueing delay** (24 writes divided by the median delay), in the simulated link of 6,700 writes a second. The
  signal is as late as the queue is long, so it oscillated: narrow batches took 70 ms, against 27 with a window.
- **A minimum round trip that drifts upward** absorbs a standing queue. It now lasts as long as the connection.
- **The duration of the system call as the cost of a write.** On loopback it is about 30 µs, since it includes the wake-up of the
  receiver. Behind a user-space tunnel it is 7 µs, although an exchange costs far more. There only the window acts.
- **Prefetching the routes of a batch** into the CPU cache: 2.65 to 2.88 gateway cores with it, 2.77 to 2.81 without. Removed.
- **An interval of 4 ms instead of 2**, on 3 stores and 4 cores at 16,000 reads/s: 3.7 to 4.0 cores against 3.8 to 3.9, and a
  median 1 to 4 ms higher.

### 300 stores on one 32-core machine

`peak` at 5,000 reads/s, 400,000 orders, no hot cache, runs of 6 s. Cores are those of all servers. The first row is from an earlier
series on the same kind of machine, and the next three are single runs.

| Version | `newest` p50, ms | p99 | Writes per read | Cores |
| --- | --- | --- | --: | --- |
| `cdcf252` | 22.5, 22.6, 22.7 | 41, 42, 42 | | 7.0 to 7.3 |
| Writes may take a quarter of a core | 17.8 | 36 | 2.0 | 11.3 |
| Half a core | 12.0 | 30 | 3.3 | 13.5 |
| A whole core | 10.3 | 22 | 4.0 | 13.2 |
| With a window of 64, not 48 | 9.1, 9.9, 9.0 | 21, 24, 21 | | 13.9 to 14.3 |
| With early restarts (today) | 8.8, 8.7, 11.9, 10.8 | 19, 19, 33, 68 | | 13.3 to 14.7 |

The last two runs lost 1.9 and 1.3 cores to other tenants, and the others of those two rows at most 0.8. Pacing explains about
2.5 of the 7 added cores. The rest came with other changes to the stores: one that served no read took 0.014 core, 4.2 in all.

A stage of a page is now 2.1 ms of waiting for a write (6 at p99) and a round trip of 0.3 ms (2.5), of which a wide stage takes the
worst of 40. The p99 was twice the median because 1% of the reads restarted after a commit had overtaken their tentative
timestamp, and learned that only at their end. A query that waits for a wide batch now also wakes for its snapshot.

### Behind a tunnel

One 6-core gateway with its driver, patched to read from all of 90 stores on 30 one-core machines, at 5,000 reads/s without the hot
cache. That puts the fleet's load on each machine. Two or three alternating runs of 4 s.

| Policy | `newest` p50, ms | p99 | Writes a second | Stolen cores |
| --- | --- | --- | --- | --- |
| Window of 48, at least 8 writes per flush | 30, 31 | 61, 93 | 9,200 | 0.39, 0.36 |
| Window of 64, at least 16 | 25, 26, 28 | 58, 57, 73 | 12,500 | 0.05, 0.09, 0.27 |
| 80 µs per write, window of 128 | 32, 30, 27 | 82, 65, 67 | 12,200 | 0.23, 0.22, 0.21 |
| The same with `--fixed-threads` | 29, 30, 29 | 60, 72, 64 | 12,200 | 0.42, 0.31, 0.19 |

The machine decides more than the policy. In an earlier series, the first controller's 10,000 writes a second gave 25 / 55 and
29 / 66, and no priority for narrow batches 25 / 51 against 22 / 47. So on this network the second controller is no faster than the
first; it only needs no constants for it. Most of the 4 to 6 ms round trip is not the gateway's queue, so the window was taken
from the second row, with a slope in place of its floor, which a slower link could not carry.
