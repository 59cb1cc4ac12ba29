# Where the time goes

The main job is the shop's [`peak`](../../docs/workload.md), with the import before it and the largest seller's export after it.

**This is not the full size.** No cluster was available, so 300 stores, 3 gateways, 5 meta members and the driver shared an otherwise idle machine:
32 virtual AMD EPYC cores, 128 GiB and **one disk**. The shop had 100 million orders in 40,000 ranges, which is 1/200 of the target's 20 billion and a tenth of its ranges.
A store had 67 MB of data and a cache of 19% of that. The offered 500 reads/s are 1/120 of the target's. There was no network delay and no slower machine, so
the tails of [a real fleet](full-size.md#the-second-attempt) cannot appear here, and the shared disk is a limit that the fleet lacks.

```sh
go build -o ordex ./cmd/ordex && scripts/time-shop    # 4 minutes and 30 GB; needs fio, perf, psql and pgbench
```

Cells have three runs of 127bc163 in order, or their range. *Italic* figures are derived, and all others measured.
No completed run had a wrong answer, a lost write, a crash or an error in a log.

## The table

| | Import | `peak` at 500 reads/s | `peak` with 768 closed-loop clients | Export |
| --- | --- | --- | --- | --- |
| Work | 400 million rows; 20.1 GB with replicas | 63 keys, 49 requests and 51 device reads per read | 39–43 device reads per read | 9 million rows |
| Took | 64.6, 60.6, 63.1 s | `newest`: 6.2, 6.1, 6.4 ms | 1,162, 1,273, 1,444 reads/s | 29.0, 29.4, 27.5 s |
| Limit | *11.2, 9.6, 11.1 s* | *0.5 ms* | *2,770, 2,920, 2,830 reads/s* | *2.5, 2.9, 3.2 s* |
| Counted as | The final files, written once | One device read, then 50 at the device's rate | The device's rate, over the device reads per read | One replica, 6.7 GB, read in sequence |
| Times the limit | *5.8, 6.3, 5.7* | *12* | *2.4, 2.3, 2.0* | *11, 10, 8.7* |
| Half of the stores had finished | 64, 60, 61 s | | | 30, 29, 27 s |
| 90% | 64, 60, 63 s | | | 30, 29, 28 s |
| All | 65, 61, 63 s | | | 30, 29, 28 s |
| `newest`, median and p99 in ms | | 6.2, 6.1, 6.4; 44, 49, 53 | 534, 482, 435; 970, 942, 834 | |
| `history` | | 9.3, 9.2, 9.4; 101, 75, 75 | | |
| `seller_page` | | 13, 13, 13; 52, 81, 137 | | |
| Checkout | | 8.1, 8.7, 8.5; 57, 130, 444 | | |
| **Cores, up to the 90%:** computing | 49–52% | 14–15% | 17–18% | 21–22% |
| Sending and receiving | 6% | 4–5% | 3–4% | 4% |
| Disk and file system code | 6–7% | 3% | 9–10% | 4% |
| Sleeping and waking threads | 7% | 3–4% | 3–4% | 4–5% |
| Idle | 28–33% | 73–75% | 65–66% | 65–66% |
| **A store:** running or waiting for a core | 12–15% | 3–4% | 4–5% | 12–14% |
| Blocked on the disk | 54–60% | 0% | 66–73% | 3–4% |
| Asleep | 27–32% | 96–97% | 22–30% | 84% |
| Wait for a core, per second of CPU | 4.5–5.4 s | 1.0–1.2 s | 1.0 s | 1.0 s |
| The disk: busy, and its mean queue | 75–79%; 81–91 | 52–57%; 8–14 | 89%; 222 of 256 | 74–78%; 83–93 |
| Waiting for what | Of blocked threads, 42–48% for the kernel's write throttle, 31–34% for synchronous metadata writes | Per stage of a read, 1.7–2.2 ms for pacing and 0.9–1.2 for the reply, of which 0.6–0.9 are in the store | 99% of blocked threads for an entry in the disk's queue | The gateway for product rows: 10.8 of the 12.1 s of waits in one `EXPLAIN ANALYZE` of 43 s |
| The last tenth of the stores, over the mean: work; CPU per work; wait for a core | 0.98–1.0; 0.98–1.0; 0.97–1.0 | 1.0; 0.99; 1.0 | | 1.0; 1.0; 1.0 |
| Why they were last | No tail: all wait for the same disk | The slowest store's mean reply takes 1.1 to 1.5 times the median store's, with equal work | | No tail: the order needs all 100 stores of the gateway's zone until the end |

- `fio` measured the disk before each run: it writes 1.8–2.1 GB/s and reads 2.1–2.6. It makes 113,000–119,000 random reads of 4 KiB a second, or 87,000–91,000
  from 100 threads without batches. A single one takes 65–68 µs.
- The limits count only the disk, so they are lower bounds. The import's present CPU cost alone needs *40 s* of all cores. The export's 2 million device reads alone need *18 s*.
- Three further imports of this size took 64.3 and 59.7 s, and 61.9 with f912c521.
- `orders` had been sent after 17–21 s and `line_items` after 39–48 s. The last table was published as the command ended.
- The slowest 1% of `peak` seem to be an effect of the import, which had just ended. Minutes later, beside the hot row, the same load had a p99 of 11 to 12 ms. The disk is the suspect:
  the mean fsync took 5 to 13 ms, and the stores' mean reply rose with it from run to run. Single slow requests were not traced.

## What the fixes after 0.4 cost

The runs above alternated with f912c521. In the median, `peak` at saturation is 7% lower, the import 4% slower and the export 6% slower.
All ranges overlap, so three runs show no cost, and do not exclude one of a tenth.

| | f912c521 | 127bc163 |
| --- | --- | --- |
| Import, s | 55.1, 62.8, 60.4 | 64.6, 60.6, 63.1 |
| `newest` at 500 reads/s, median and p99 in ms | 6.2, 6.4, 5.9; 66, 61, 21 | 6.2, 6.1, 6.4; 44, 49, 53 |
| `peak` at saturation, reads/s | 1,368, 1,292, 1,442 | 1,162, 1,273, 1,444 |
| `newest` alone at saturation | 1,472, 1,576, 1,658 | 1,460, 1,530, 1,624 |
| Export, s | 27.4, 29.3, 27.4 | 29.0, 29.4, 27.5 |
| Updates of one row a second | 258, 290, 288 | 266, 257, 281 |

## At the limits

On the same clusters, for 10 s each. A read is in time within 50 ms, or 100 for a join.

| Traffic | Reads/s in time | `newest`, median and p99 in ms | |
| --- | --- | --- | --- |
| 5,000 reads/s, four times the capacity, on 3,000 connections | **0, 0, 0** | Most never got a connection | 1,285, 1,294 and 1,392 a second were answered late. At most 432 were refused, since 1,000 readers per gateway are within `--max-active-queries`. |
| 500 reads/s beside a fast, a slow and a stalled export | **97, 257, 67** | 121, 52, 143; 587, 580, 439 | The fast export had a tenth of its rate. A gateway took at most 386 MiB. f912c521 had 169, 141 and 137 in time. |
| The same, with three stores paused in turn for 2.5 s | 163, 125, 163 | 80, 103, 87; 354, 412, 360 | Nothing failed, and a gateway took at most 350 MiB. |
| 500 reads/s beside 500 writers of one row | All | 5.9, 5.8, 5.7; 12, 12, 11 | The row takes 257–281 updates a second, so a writer waits *1.8 s*. Its count was exact. |

With `--overload-connections 9000 --seconds 15`, admission does refuse, but does not keep the goodput as it does [on few stores](../../docs/performance.md#overload). Each row is one run.

| 300 stores | Offered reads/s | Answered | In time | Refused with 53000, in all | Dropped by the driver, or timed out |
| --- | --: | --: | --: | --: | --: |
| b57ef6c9 | 5,000 | 837 | **79** | 64,147 | 0 |
| f912c521 | 5,000 | 1,212 | **0.3** | 20,529 | 36,318 |
| b57ef6c9, with data that fits the caches | 50,000 | 17,055 | **0** | 83,716 | 412,056 |

Other sizes had one run each.

| Cluster | Options | Import, s | `newest` in `peak`, median and p99 in ms | Saturation, reads/s | Export, s |
| --- | --- | --: | --- | --: | --: |
| 30 stores | `--stores 30 --store-memory 1GiB --store-cache 120MiB` | 43.2 | 3.5, 12 | 1,476 | 24.6 |
| 1.35 GB on each store of 256 MiB | `--stores 30 --orders 200000000 --store-cache 64MiB` | 125 | 3.5, 9.9 | 1,210 | 40.5 |
| 1,000 stores | `--stores 1000 --orders 20000000 --rate 200` | 63.3 | 5.3, 13 | 3,786 | |
| All data fits the caches | `--orders 10000000 --ranges 4000 --store-cache 64MiB --rate 5000` | 13.9 | 12, 36 | 13,648 | 26.2 |
| The target's 400,000 ranges | `--ranges 400000` | 79.9 | **14, 315** | **786** | |

- The stores of 256 MiB took at most 163 MiB during the import. On 30 stores, exports do little harm: 495 of 500 reads/s were in time.
- With 400,000 ranges, a read at 500 a second took 102 device reads instead of 51, and the stores 15 cores instead of 6. The cause was not traced; a range had only 1,500 entries.
- The host withheld 14 to 21% of the cores while the last two clusters served `peak`, so their figures are too low. With cached data, `newest` alone reached 19,155 reads/s
  in that run, and 32,481 in a later one on a quiet host.
- A first run of the main size, in which the host withheld up to 25%, took 79 s to import and 37 s to export, and saturated at 1,049 reads/s. Offered 2,000, it answered 649, none in time.
  A first run on 1,000 stores was cut off after 150 s, without figures; the complete one took 180 s.

## What stands in the way of twice the limit

| Phase | Obstacle | The measurement that shows it |
| --- | --- | --- |
| Import | CPU, and then the second pass over the disk | 20 busy cores for 63 s are *3.2 µs* a row, and twice the limit allows *1.7*. It writes 33 GB and reads 14 for 20 GB of files, which alone takes *25 s*. |
| `peak` from disk | The disk's queue is full at half of `fio`'s rate | The stores complete *50,000–58,000* reads a second. Without writes, the disk's counter is a sixth to a third higher. Hedges are 8–9% of the requests, and go to the same disk. 30 stores reach *1.9* times the limit. The rest is unexplained. |
| `peak` without the disk | Pacing of 43 to 55 requests per read | Cached, a stage waits 22 ms for its write and 2.7 for its reply, while 31% of the cores idle. On 1,000 stores it waits 143 and 19 ms. Pacing is also two thirds of a stage at 500 reads/s. |
| Export | Waiting between small requests, not the disk | It sends 4.1 million requests for 9 million rows, and reads 15 GB of a 6.7 GB replica. With data that fits the caches, it makes a twelfth of the device reads a second and is no faster: 286,000 rows/s, with 72% of the cores idle. |

So the import needs less work, and pages and the export need other coordination. No phase has a long tail here. The worst hard cases are pages beside exports on a wide cluster, and overload.

## Method and output

About once a second, the script reads each server thread's `schedstat`, state and `wchan`, and the counters of the machine. The metrics are read before and after a phase.
`perf` samples kernel stacks at 19 Hz, which divides the busy time of `/proc/stat`. A store has finished once it has done 99% of its disk I/O of that phase.
The windows include the driver's start and warm-up, so rates of CPU and I/O are somewhat low. A store that awaits asynchronous reads counts as asleep.
The pacing delay is that of the oldest request in each flush, so the mean request waits less.

| Field | Values |
| --- | --- |
| `device` | MB/s written, read; thousand random reads a second with and without batches; µs for one |
| `n`, `done` | Stores with work; seconds until half, 90% and all had finished |
| `cores`, `kIO`, `GB` | Busy cores of stores, gateways, meta, the driver; thousand device reads, flushes a second; GB read, written, sent |
| `cpu%` | User code, other kernel code, network, disk, scheduling, withheld by the host, idle |
| `RDS%`, `runq`, `dev` | A store is runnable, blocked, asleep, and then the shares of the blocking kernel functions; wait for a core per CPU time; the disk's busy percentage and queue |
| `last` | The last or slowest tenth of the stores over the mean: disk bytes, CPU per byte, `runq` |
| `o-b`, `o-s`, `l-b`, `l-s` | Seconds until the job of `orders` or `line_items` was building, or had succeeded |
| `r/good/w`, `ms`, `E` | Reads, reads in time, writes a second; median and p99 of `newest`, `history`, `seller_page`, checkouts; errors by class |
| `per-read` | Keys or spans, device reads, requests, socket writes, hedges |
| `stages` | Mean ms of a read, pacing, a round trip, a request in a store, its scheduling, one from memory, one from the device, an fsync |
| `store-ms`, `MiB` | The mean reply of the median, 90th percentile and slowest store; peak memory of a store in the import, otherwise of a gateway |
