# The latency tail on one-core stores

## Problem

30 one-core stores with 2 billion orders, and three four-core gateways, ran `peak` at 6,000 reads and 300 writes a second.
`newest` took 36 ms at p50 and 331 at p99, against a limit of 50. With 3,000 writes a second, the median was over a second.

## Method

`perf record -a -g` on single stores gave the CPU by goroutine, and every interval in which the core ran neither a read nor the idle loop.
A temporary build switched settings every 5 s of one run. The tables give both windows of each setting: the p50 and p99 of all reads
(joins included) on the median gateway, in its median second. Cores are those of the mean store. The machines are shared and their speed
changes within seconds, so **trust the CPU columns, and differences in latency only if they are large**. Two windows are fewer than a claim needs.

## Causes

1. **Periodic walks held the only core.** A page waits for the slowest of its stores, so 2% of the time on each delays most pages.

   | Task | Stall | Now |
   | --- | --- | --- |
   | The merge planner, over all extents | 10 to 14 ms twice a second, 1.8% of the core | Paced, and rarer in a large store: 0.2% |
   | The size of the data directory | 40 ms every 10 s | Paced |
   | The sizes of the led groups | Several ms every 5 s | Paced |
   | The review of logged files | 2 to 4 ms a second | Only after the list has changed |

2. **The slower machines were saturated**, although their process used under half a core. The network tunnel and the kernel's workers took 0.2 to 0.3 more.
   No machine exceeded 0.8 busy cores, and the rest appeared as steal time, so the hypervisor's I/O probably counts against the same core.
3. **An exchange costs a store about 200 µs**, mostly outside the process. The gateway's pacer saw only its own system call of 7 µs.
   Each burst of requests also got two writes: one for the cached replies, and one after the device.
4. **A blocking `fdatasync` held the only processor** until the runtime's monitor handed it to another thread.
5. **Nothing bounded the rounds of replication.** At 3,000 writes a second, the mean store synced 200 times a second.

Wrong guesses: the scrub and heartbeats were each under 0.2% of the core. Garbage collection was 0.1 to 0.2%, with stalls of up to 22 ms once in a 20 s profile.
The device was not measured alone, but unsaturated stores answered from it in 1 to 2 ms on average.

## Each change alone

300 writes a second, with the walks not yet paced and the growth of the page cache stopped. The base's first window followed a restart and was overloaded.

| Setting | Cores: process | Machine | Median store's reads over 10 ms, % | p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| Base | 0.437, 0.419 | 0.69, 0.67 | 10.5, 6.4 | 266, 90 | 639, 242 |
| Cached replies wait for the device's | 0.427, 0.414 | 0.67, 0.66 | 7.7, 4.7 | 45, 78 | 152, 205 |
| `fdatasync` through AIO | 0.379, 0.391 | 0.63, 0.65 | 2.9, 2.2 | 48, 45 | 145, 115 |
| 20 ms between rounds | 0.391, 0.406 | 0.63, 0.65 | 2.6, 4.2 | 36, 44 | 100, 143 |
| Reads flushed every 4 ms, not 2 | 0.401, 0.398 | 0.62, 0.61 | 5.4, 3.9 | 57, 40 | 152, 94 |
| Resolutions delayed by 200 ms, not 25 (not kept) | 0.415, 0.416 | 0.67, 0.66 | 6.9, 4.9 | 86, 45 | 250, 121 |
| All five | 0.377, 0.375 | 0.58, 0.57 | 1.8, 2.1 | 44, 32 | 135, 84 |
| And the paced planner and group sizes (the next run) | 0.341, 0.347, 0.343 | 0.51, 0.51, 0.50 | 0.8, 0.5, 0.1 | 25, 27, 25 | 74, 66, 55 |
| Base with a growing page cache | 0.462, 0.453 | 0.71, 0.70 | 15.5, 8.6 | 852, 77 | 1,212, 238 |

- The AIO windows also zero-filled any growth of the log, which was not kept. Pacing the directory walk and skipping the review were not measured alone.
- [A raw `fdatasync`](replication-rounds.md) was rejected earlier because it holds the processor. With AIO only the copy into the kernel's cache does.
  If that copy blocks, the whole store pauses, so it is used only on one core.
- At 3,000 writes a second, 20 ms between rounds took the machines from 0.77 and 0.75 cores to 0.69 and 0.70, and 40 ms to 0.64 and 0.66.
  At 300, a checkout's median rose from 68 to 73 ms over all changes.
- The read interval follows the stores' median service time, so fast stores keep 2 ms. A gateway with more stores than one flush holds instead
  stays under 10,000 writes a second. Ten stores a zone never reach that limit, so it was tested only on the simulated link.
- The page cache grows for about 80 s after a restart.

## What failed

Each attempt to route around slow stores added exchanges, which were the scarce resource.

| Attempt | Result |
| --- | --- |
| A hedge delay of 1.5 times the p90, not 3 | 13 and 27 avoidances a second against 5; p99 328 and 106 ms |
| 3 times the p60 | 67 and 64 avoidances a second, three times the hedges; p99 221 and 139 ms |
| Hedges within the budget after 3 or 4 median round trips | Up to ten times the hedges, and no gain |
| Reads flushed every 6 ms | Under 0.02 cores saved against 4 ms, and a higher median |
| Moving groups off a store whose queueing delay is 2.5 times the median (commit `4f00060`; removed) | 21,600 writes a second against 15,500; p50 38, 33, 41 and 40 ms against 23, 20, 34 and 41 |

The problem behind the last attempt is real: once a tenth of the stores are saturated, their replies set the p90, so the hedge delay grows to 100 ms and
they shed nothing. At 3,000 writes a second, a threshold of twice the median gave mean service times of 6.2 and 6.0 ms against 5.9 and 8.5, and p99s of 164 and 209 ms
against 150 and 291. A higher threshold should move only saturated stores.

## Result

Commit `c051fde`, default flags, runs of 40 s, no wrong answer. The old runs were half an hour earlier and had 10 s of warm-up after a restart, the new ones 80 s.

| | 300 writes/s: before | After, two runs | 3,000 writes/s: before | After |
| --- | --- | --- | --- | --- |
| `newest` p50, ms | 36 | 22, 20 | 1,174 | 45 |
| p99, median gateway | 159 | 52, 49 | 10,000 | 183 |
| p99, all gateways | 331 | 56, 59 | 10,000 | 225 |
| `seller_page` p99, median gateway | 234 | 76, 75 | 10,000 | 243 |
| Median store's p99.9 | 45 | 14.5, 12.4 | 197 | 47 |
| Cores per store process | 0.41 | 0.33, 0.34 | 0.44 | 0.43 |
| Goodput per server core | 282 | 449, 446 | 5 | 225 |

The gateway without steal time had a p99 of 37 and 40 ms; the others lost 0.3 to 0.8 cores. On a fast store, the remaining stalls above 10 ms
are mostly the hypervisor's and a kernel thread's. At 3,000 writes a second, replication costs a slow store a tenth of its core, and the slowest stay saturated.
