# Update-heavy soaks

**Question.** Do old versions, logs, commit records or caches grow without bound when the live data stays the same size,
and what stalls reads? The method and the figures are [below](#sustained-load).

## Runs

All have 3 stores, 200,000 orders and `--mix update`, which writes as often as it reads. The driver shared the cluster's
cores. None had an error, a wrong answer or a lost write.

| Run | Commit | Cores, reads/s, store cache | Minutes | Store RSS in MiB at minutes 10, 20, 30 | Degraded seconds | Slowest read |
| --- | --- | --- | --: | --- | --: | --: |
| 1 | `42eae54` | 8, 1,500, 256 MiB | 30 | 308, 340, 349 | 40 | p99.9 was about 200 ms |
| 2 | `f9cc247` | 4, 750, 32 MiB | 30 | 152, 158, 160 | 203 | 592 ms |
| 3 | `0b1d807` | 4, 750, 64 MiB | 30 | 210, 219, 223 | 33 | 74 ms |
| 4 | `a553fca` | 4, 750, 64 MiB | 10 | 210 | 21 | 64 ms |

Runs 2 to 4 recorded, every second, each process's metrics, each core's busy and stolen time, and the wake-up delay of a
real-time thread on each core. Run 2 was also profiled and traced for a minute.

## Memory

In run 1 a store's RSS rose by 2 MiB a minute to the end, and its row cache never filled. With a cache that is full
from the start it still rose that fast until minute 12, so the cache was not the only cause. A heap profile showed the
other: the Raft log keeps 12 bytes in memory for each entry on disk, 12 MB of a 20 MB heap, and the log takes about that
long to reach its retained length. From minute 15 to 30, RSS rose by 4 MiB in run 2 and 6 MiB in run 3, which is about its
variation between minutes. A leak below 0.4 MiB a minute would need a longer run to show.

## Stalls

**Meta copied its event log.** In run 2 all reads stopped for 0.6 s at second 360. In that second each sampled meta member's RSS
rose by 13 MiB or more, and the leader used five times its usual CPU. Some slice was growing, in all members at the same
commit, and the first touch of fresh memory is slow on this virtual machine.

| Change | Result |
| --- | --- |
| Keep the Raft log's entry locations in pages. This was the first guess, from the store's heap profile. | The slowest of a million appends fell from 13–32 ms to 0.8–1.6 ms (three alternating runs), so it stays. But meta's log is too short for that to be the cause, and run 3 still stalled for 70 to 74 ms at seconds 285, 359 and 451. |
| Keep the log of events for the gateways in 128 KiB segments | Those seconds are a factor of 1.25 apart, as `append` grows, and this was the one 16 MiB buffer. In run 4 the slowest reads within a second of them took 26, 41 and 10 ms. |

Run 1 had the same buffer, which may explain its 200 ms; it has no per-second record to show that.

**The rest is competition for the cores.** Ten processes share four. A trace of a store showed goroutines waiting to run,
and none that waited 12 ms for one of the store's locks or for the disk on the read path.

| Seconds with | Degraded in run 2 | Run 3 | Run 4 |
| --- | --: | --: | --: |
| The cores under 55% busy | 24 of 1,148 | 13 of 1,450 | 4 of 431 |
| 55% to 70% busy | 72 of 377 | 9 of 268 | 8 of 108 |
| At least 70% busy | 72 of 195 | 7 of 50 | 7 of 48 |
| At least 3% stolen by the host | 35 of 79 | 4 of 31 | 2 of 12 |

Most busy seconds are compactions, which double or triple the stores' CPU use. The three stores get the same writes, so they
compact at about the same time, and a hedged read finds no idle core. A small cache means small memtables: in run 2
compactions were 30% of the busiest store's CPU. Stores on separate machines do not share cores in this way.

Writes in run 3 took up to 0.95 s, and in run 4 up to 0.13 s. In four seconds of run 3 the mean `fsync` of every meta
member took 9 ms or more instead of 1 ms. Other programs shared the disk; the cause was not isolated further.

## Faults under steady load

A 5-minute run at 8,000 reads/s with a killed and a paused store once had 38 degraded seconds, on a machine that also ran a
benchmark. At `fde6128`, on 4 reserved cores at 4,000 reads/s, it had 6 and no dropped request.

| Second | Event | Degraded seconds |
| --- | --- | --- |
| 60 | SIGKILL of a store | 0 |
| 90 | Its restart | 1: it gets reads while its caches are empty |
| 180 | SIGSTOP of another | 0 |
| 210 | SIGCONT | 1: reads wait while it catches up |
| 195, 198, 206, 226 | Other programs took up to one of the cores | 4 |

## Disk use before segment files

Three stores with `--cache-size 64MiB` ran `ordex workload run --mix update --rate 500` for 20 minutes. Their data stayed between 31 and
62 MB without a trend, and RSS rose to 200 MB.

## Sustained load

This was measured before segment files. The cluster (3 stores, 5 meta members, 1 gateway) and the driver shared 4 cores of a busy AMD EPYC virtual machine, with
200,000 orders. Each ran once, with no error, no wrong answer and no lost write.

```sh
ordex local --data-dir DIR --cores 4 --store-flag=--cache-size=64MiB --gateway-flag=--hot-cache-mib=16
ordex workload run --dsn URL --mix update --rate 750 --connections 32 --write-connections 64 --duration 30m
```

That is 750 reads and 750 write transactions a second. Sizes are the minute's largest in each role, in MiB, and
latencies the medians of its per-second read percentiles.

| Minute | RSS: meta | store | gateway | Disk: meta | store | p50 ms | p99 ms |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 5 | 88 | 196 | 109 | 17 | 149 | 3.7 | 11.8 |
| 10 | 96 | 210 | 98 | 33 | 189 | 3.3 | 10.2 |
| 15 | 94 | 217 | 108 | 33 | 180 | 3.3 | 10.2 |
| 20 | 93 | 219 | 98 | 33 | 162 | 3.3 | 9.2 |
| 25 | 93 | 219 | 96 | 33 | 156 | 3.2 | 7.8 |
| 30 | 94 | 223 | 97 | 33 | 160 | 3.5 | 11.3 |

Memory and disk use level off once the caches are full and the logs have their retained length. 33 of the 1,800 seconds
were degraded, mostly while compactions or other programs competed for the cores; the slowest read took 74 ms.

Five minutes of `--mix peak --rate 4000 --connections 128` with the default caches had no degraded second when a store was
killed or paused, one each when it came back 30 s later, and four while other programs used the cores.

## An hour of `sale`

The command was that of [Performance](../../docs/performance.md#an-hour-of-sale), with `--rate 1200` and memory limits of 1 GiB. All checks passed, and the driver dropped 121 of 360,000 writes in one minute with a load average of 210.
From the middle to the end, the resident MiB of gateways, stores and meta went from 1,220, 1,660 and 401 to 1,230, 1,990 and 465.
The servers were a development build of version 4. The rate is half of the 2,400 reads/s
that a search found within the limits on the busy machine. A second search found 870; the run at half of that was stopped after three minutes as too light.

| What rose | Cause | End |
| --- | --- | --- |
| Meta's memory, by 1 MiB a minute per member | A heap profile shows the log of events, whose limit is 16 MiB | Minute 42 |
| Meta's disk, and the stores' bytes per row from 54 to 150 | Mostly the Raft logs, which keep 8 files | Minutes 23 and 27 |
| The stores' caches: 864, 982, 1,086 and 1,122 MiB at the end of each cycle | One store's caches filled more slowly | Two were full at minute 30 |
| The rest of the stores' memory: 665, 708, 590 and 867 MiB | Not isolated. Go's heap was level. RSS rises between steps and falls during them, as memtables would. | Unknown: four cycles cannot exclude a slow leak |

- Latency followed the host, which withheld up to a third of the cores' time. The p99 of `newest` was 5 to 6 ms in minutes 52, 55 and 56, when it withheld nothing, and 94 ms over the hour.
- Reports took 12 to 17 s, backfills 5 to 13 s, growth 16 to 32 s and shrinking 26 to 40 s. Sampled once a minute, the archive and the subscriber lagged by at most 1.2 s.
- Those samples missed one stall. 15 s after the second backfill, the archiver failed with "no replica answered", and resumed. A read of the change log waits until the replica has
  resolved the commit, which is the likely cause: the gateway cannot tell that wait from a dead store.
- A trial of three minutes ran the steps back to back on the same busy cores. The driver dropped 600 writes during the second growth and shrinking, and all checks passed.

## A second hour with smaller caches

**Question.** Was the rise of the stores' memory a leak? With limits of 512 MiB, the caches should fill early, and any later rise would have another cause.
[Performance](../../docs/performance.md#an-hour-of-sale) has the command and the main figures. Metrics and the cores' times were sampled each minute, and heap profiles every five.

| MiB of stores 1, 2 and 3 | Minute 14 | 29 | 44 | 59 |
| --- | --- | --- | --- | --- |
| Resident | 348, 358, 210 | 373, 370, 320 | 385, 365, 326 | 380, 359, 374 |
| Page and row caches | 157, 162, 58 | 158, 160, 118 | 161, 158, 161 | 160, 158, 161 |
| Block cache | 10, 11, 2 | 12, 12, 5 | 11, 12, 5 | 10, 11, 2 |
| Go's runtime, without released pages | 79, 87, 66 | 86, 89, 74 | 97, 87, 83 | 100, 87, 86 |
| The rest, such as the binary and memtables | 100, 98, 82 | 115, 108, 122 | 114, 107, 76 | 108, 102, 123 |

**No leak showed, and no code was changed.**

- Two stores had full caches at minute 3. The third is in the zone without a gateway, and took until minute 39. Its 43 MiB account for the rise in the second half.
- The rest rises to as much as 157 MiB around a backfill or growth, and falls again. In the second half, a store's live heap varied between 13 and 26 MB without a trend.
  The largest resident sample was 455 MiB for a store and 425 MiB for a gateway.
- The live heap of one meta member grew with its log of events to 31 MB at minute 24, and then stayed between 24 and 29 MB.
- The two gateways gained 10 MiB in the second half. Their live heaps varied between 121 and 157 MB, so a leak of that size would need a longer run to show.

**Latency was not level.**

| Median of the cycle's 15 minutes | First | Second | Third | Fourth |
| --- | --: | --: | --: | --: |
| p99 ms of `newest` | 6.5 | 7.4 | 23.7 | 22.0 |
| p99 ms of checkouts | 36 | 40 | 86 | 88 |
| CPU µs per request of gateways, stores, meta | 344, 412, 130 | 350, 436, 130 | 329, 460, 110 | 333, 489, 103 |
| Load average | 110 | 106 | 146 | 149 |

From minute 38 to 56 the four cores were 13% to 29% idle, against 31% to 55% before and after, while the servers' total CPU per request stayed about the same.
So other processes used those cores; the samples do not name them. Latency fell again at minute 57.
The stores' CPU per request rose with each cycle, but not in the last four minutes of each (401, 383, 391 and 404 µs). That was not isolated.

Reports took 6 to 9 s, backfills 4 to 5 s, growth 22 to 28 s and shrinking 25 to 29 s. The rate search was noisy: it chose 3,430 reads/s, although 4,574 had a lower p99 than 4,002.
