# Pacing reads and writes

## Problem

A write that wakes a store costs as much as several whole queries (`transport.md`), and a Raft round costs more. Merging only
what happens to be queued left two writes per query at 12 stores, even at saturation.

## The controller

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
  threshold for "wide", and a write for an urgent request also carries that store's other requests. Up to 96 stores nothing rotates.
- **Narrow batches first.** An index scan needs one store, so it need not wait for a rotation.
- **A window of three flushes.** The replies pace a gateway whose link cannot carry the ceiling, which fell from 12,500 to 10,000 writes a second.

## Still missed

At 96 stores a query costs about 1.5 to 1.9 times what it does at 12 (149 to 199 µs against 76 to 114, not alternated). A page is then 26 requests
instead of 5, and each has its own header, inbox delivery and group check. Sharing one header between the requests of a flush was not tried.
