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
carries, and even on a fast one the burst takes 7 ms, which every request pays. [The fleet's runs](../measurements/fleet.md#a-one-third-model)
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

## Closed loops

A flush waited for 85% of the blocked sessions. So 64 closed-loop clients moved in lockstep, and clients, gateway and stores took turns to idle.
A lower quorum had [failed](#what-failed) because the blocked sessions of an open loop fall with the interval, which then falls further. The sessions that
were active in the last 50 to 100 ms do not. A flush now also leaves once a quarter of those are queued, if two share each write.

An otherwise idle 32-core virtual machine, servers on 12 cores, runs of 1 to 1.5 s. Ordex's variants alternated within one gateway process, and PostgreSQL 18 ran
before them. 12 stores had 2 million orders, and 96 had 400,000. `email` is a lookup through a unique index of 100,000 rows, by `pgbench -M prepared`; its hot cache
was still filling. CPU is that of all servers, and includes opening the connections.

| Load | Variant | Thousand reads/s | CPU µs per read |
| --- | --- | --- | --- |
| `newest`, 64 clients | PostgreSQL | 67.2, 65.0, 63.0 | 191, 198, 204 |
| | Lockstep | 44.8, 42.7, 43.9 | 113, 116, 114 |
| | **A quarter** | 53.3, 56.9, 57.1 | 132, 118, 116 |
| | A half | 56.3 | 113 |
| | An eighth, one session per write | 58.3 | 119 |
| | No pacing | 52.3 | 129 |
| | Lockstep, but awaited snapshot calls leave at once | 54.5 | 123 |
| | Lockstep on 12 fixed processors | 38.3 | 142 |
| | A quarter on 12 fixed processors; on 6 | 51.9; 58.1 | 132; 105 |
| The same without the hot cache | Lockstep; a quarter | 13.3; 26.0 | 282; 284 |
| `email`, 64 clients | PostgreSQL | 209, 217 | 58, 56 |
| | Lockstep | 54.7, 60.2 | 106, 77 |
| | A quarter | 70.0, 80.1 | 84, 67 |
| The same without the hot cache | Lockstep; a quarter | 37.7; 60.6 | 104; 106 |
| `peak`, 64 clients | Lockstep; a quarter | 17.1; 23.6 | 378; 384 |
| `peak`, 512 clients | Lockstep | 36.6, 37.1 | 304, 304 |
| | A quarter | 39.1, 36.8 | 296, 314 |
| The same on 96 stores | Lockstep | 25.7, 26.5 | 471, 451 |
| | A quarter | 28.3, 28.2 | 433, 424 |
| `peak`, open loop on 1,024 connections | Lockstep | 30 | 320, 331, 317 |
| | A quarter | 30 | 319, 332, 328 |
| The same on 96 stores | Lockstep | 15 | 640, 686, 602 |
| | A quarter | 15 | 670, 619, 584 |

In the open loop, the p99 of `newest` was 11, 13 and 14 ms against lockstep's 12, 31 and 14, and on 96 stores 42, 18 and 20 against 21, 20 and 22.
Without idle cores the rule can cost CPU and gain nothing. On four cores of a machine with a load average above 100, cached `newest` served 7,700, 8,100 and 7,600 reads/s
for 112, 116 and 137 µs, against 7,900, 7,800 and 8,700 for 108, 101 and 114.

### What remains

`newest` has 0.86 of PostgreSQL's throughput for 0.62 of its CPU, where the goals are 1 and 0.4. A lookup by a unique key still costs more than PostgreSQL's. [Cached pages](cached-pages.md) continues from here.

- The guess was that the pacer explained the whole gap. But no pacing at all is no faster, so the rest is the snapshot's round trip, the scheduler and the cost of a query.
- The [processor controller](processors.md) chose 9 to 12 processors, and six were cheaper and no slower in one run. It counts the CPU time of waking threads as load.
- In a profile of cached `newest` on a busy machine, the executor with the cache is 34% of the gateway, system calls 32% (the write to the client 21%), encoding
  rows 6% and scheduling 6%. Batch-at-a-time lookups were not built; even a free executor would leave about 0.43 of PostgreSQL's CPU.
- For cached `email`, system calls are 44% and the executor 10%. Only fewer wake-ups per reply would change that much.

## Small clusters

On the scale model (three stores, 500 orders per customer), a closed loop served 13,600 reads/s of `peak` at a p99 of 14 ms, but an open loop passed 20 ms before 7,100.
The first guess was the tighter processor controller. One run of each setting, on one host:

| Setting | Last rate with a p99 below 20 ms | p50 there, ms | CPU µs per read there | CPU at 1,000 reads/s |
| --- | --: | --: | --: | --: |
| Default | 7,300 | 10.9 | 443 | 1,280 |
| `--fixed-threads`: gateway; stores; both | 7,060; 6,970; 8,860 | 11.0; 9.9; 11.7 | 486; 397; 426 | 1,517; 1,114; 1,318 |
| `--pacing-interval=400us` | 12,660 | 5.0 | 453 | 1,461 |
| All three | 11,010 | 4.8 | 529 | 1,860 |

It was the pacer: the sessions that it holds count as concurrent, which raises its interval to 2 ms. The interval is now at most 90 µs per store, unless
that is below 0.5 ms or the spacing of the writes. That costs CPU at low rates, and its effect on cached pages is not measured.

Each series below has three runs, alternating with 0.3, on a host of its own. The last host was contended: the new runs waited 9 to 45 s for its CPUs, and the old ones 2 to 18.

| Code | Rate within 20 ms: new | 0.3 | CPU µs there: new | 0.3 |
| --- | --- | --- | --- | --- |
| Without the partition of caches | 4,290 (3,930–4,440) | 2,240 (1,910–2,290) | 532 (509–581) | 797 (794–914) |
| With it | 3,610 (1,230–4,230) | 2,380 (2,290–2,540) | 705 (517–1,080) | 719 (687–781) |
| With it and the shorter interval | 5,480 (4,410–6,830) | 1,940 (1,590–2,330) | 571 (471–652) | 903 (745–1,163) |
