# Pacing bulk work

## Problem

An `UPDATE` of a million rows raised the p99 of pages from 9 ms to between 0.4 and 10 s. A window per group aimed at 200 ms of large commands, and undo
bypassed it. Flushes, merges, jobs and copies had four fixed duty cycles and two fixed rates, none of which knew of the others.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Mechanism | One token bucket of time per process | Threads of low priority: a starved one holds a Go processor, and stops every garbage collection. |
| Signal | The part of requests above a target | A percentile needs a histogram per 100 ms. The wait for a core alone misses the device and the log. |
| Where commands wait | At the leader, before they are logged | While applying: reads and small writes wait for that. |
| Followers | One bit in a heartbeat's acknowledgment, which lowers the leader's share | Tokens per follower: each has several leaders, and reports only every 200 ms. |
| Window | One command per group beside pages, and more by the round trip | No window: a rate alone lets a queue grow when applying slows. |

The pause after a merge that only the delta's budget demands stays. It trades write amplification for the size of the delta, and is no reaction to latency.

## Wrong guesses

- **Slow requests were taken for the fault of bulk work.** On a busy machine, pages had a p99 of 27 ms without any, and the share stayed at its minimum. Intervals without bulk work now
  raise the targets up to threefold. That is tested only in simulated time.
- **A tenth of each core was too little.** Beside `peak` at 1,000 reads/s, with four other clusters on the machine, the share stayed near that minimum, and one pass of an `UPDATE` of 3 million rows
  took about 150 s, against 26 s alone. Device reads still took 5 to 290 ms in the mean, and 39 ms before the statement began. The minimum is now a fifth.
- **Urgent tasks and applied commands could keep the debt at its bound** of 250 ms, which left every other task one slice in that time. A task now pauses for at most 8 ms, and adds no debt above that.
- **A wait for disk space inside the window** let eight writers on full disks time out in turn without end, in 1 of 48 runs of the test. Each reached the window less than 2 s before its timeout.

## First result

The limits were missed. Two runs of `ordex bench disk-bulk` with 4 million orders and 600 reads/s, on 4 cores that the driver and a busy machine shared. The first had blocks of 16 KiB in L0.

| Beside | Seconds | p99 of `newest`, ms | Failed requests |
| --- | --- | --- | --- |
| Nothing | | 38, 27 | None |
| `UPDATE` of 3 million orders | 64, 70 | 261, 359 | 168 and 194 timeouts, presumably of the writers of its rows |
| Its resolution, and `CREATE INDEX` | 81, 88 | Refused | 25,196 and 25,112 with 53000, almost half |

## Pages after a large update

The first guess was that pages missed the block cache, and that pacing delayed the resolution. Profiles and counters of one store, in the same scenario, showed four causes:

| Cause | Evidence | Change | Afterwards |
| --- | --- | --- | --- |
| Garbage collection during the statement | Up to 40 collections a second, 40% of the CPU | No cursor for keys without spilled intents; fewer copies in the admission of a prepare | Up to 19 a second; up to 30 on a quiet machine |
| Deferred compactions. Small writers put scattered keys into every flush, so the tables of a bulk span do overlap. | 51 sorted runs, 57 to 72 cached blocks per key | No deferral, and urgent compactions, while pages search the delta | 7 to 13 runs, 20 to 30 blocks |
| The read planner searched each key too | 20% of the CPU | It trusts the filter after four hits | Under 6% |
| Queued memtables are charged to the block cache | 362,000 misses in 10 s, index blocks among them | Large writes wait for the flush; merges, which pin memtables, are urgent | At most 170,000 |

On the busy machine, 8,064 requests were refused after the commit without these changes, 2,487 with the first two, and 572 with all (one run each, at different loads).
A quiet machine, with six clusters at once, gave these single runs on tmpfs:

| Build | Load, 600 reads/s | `UPDATE`: s, p99 of `newest` in ms | Resolution and index build |
| --- | --- | --- | --- |
| 923b2079 | `newest` | 19, 109 | 42, over 10,000 refused |
| All four | `newest` | 18, 39 | 24, 28 |
| 923b2079 | `peak` | Unfinished after about 110 | |
| None | `peak` | 43, 54 | 61, 909 |
| All four | `peak` | 39, 54 | Unfinished after about 60; on a disk 69, 612 |
| All four, with a least share of 0.08 and an initial one of 0.15 | `peak` | 43, 42 | 60, 35 |

So beside writers, the four changes alone gained little: the servers used 3.4 to 3.6 of their 4 cores, since urgent tasks and garbage collection come on top of the share.
The lower share left 0.8 idle, and cost little time. It applies only to stores whose pages read a large write, because it also sets the least rate of repairs and moves.
That narrower form has not run on a quiet machine.

## Spare threads, and a lower share for large work

Beside the `UPDATE`, applying took only a tenth of a store's CPU. Pages waited for one of two Go processors, and the four cores were 85% busy.
Single runs with 1 million rows on tmpfs, on 4 cores of a busy machine that the driver shared:

| Version | `UPDATE`: s, p99 of `newest` in ms | Resolution and index build |
| --- | --- | --- |
| Before | 21, 84 | 27, 32 |
| Four more Go processors in stores and the gateway (kept) | 19, 44 | 26, 24 |
| Also a kernel time slice of 0.2 ms for all threads (dropped) | 34, 58 | 39, 51 |
| The processors, the [cheaper writes](large-writes.md#less-garbage-and-fewer-rewrites), a least share of 0.04, urgent tasks at a quarter of the time, and no raised targets | 14, 18 | 28, 22 |

The chosen policy is close to the last row, with 0.05 and the raised targets. It applies only around spilled intents and jobs, since the merges of a busy store may need more.
[The manual](../../docs/performance.md#bulk-work) has the full-size runs. Only the `UPDATE` itself meets the latency limits.

The minute after it resisted four designs. A key in the delta costs a page 30 to 50 µs and about 14 block accesses, which adds a third of a core to each store.

| Design | Result with 3 million rows, one run each |
| --- | --- |
| Urgent compactions from 4 sublevels | They took 11 CPU seconds a store, as much as resolution and merges together, and starved both: 91 s, p99 188 ms. |
| Urgent from 10, tables of 4 MiB, merges that follow the resolution, and bounds on every seek | 75 s, 144 ms. Pebble already skips the tables beyond a prefix, so the bounds were removed. |
| The lower share, without urgent merges | The delta reached 178 MB, and the page cache shrank from 50 MB to 5. |
| With urgent merges (chosen) | The delta stayed below 100 MB, and the page cache above 30 MB. |

## Open

- An import is twice as fast beside pages as in 923b2079, and their p99 is higher. The gateway's share has no policy for large work; that cause is not confirmed.
- The few scattered keys of each flush make its tables overlap the whole index, among the versions and probably among the intents that writers resolve early.
