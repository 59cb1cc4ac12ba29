# The cost of `peak` from disk

## Problem

On data five times the memory, `peak` cost 0.60 to 0.97 of PostgreSQL's CPU per read, against a goal of at most 0.5. At saturation
it cost twice as much as its two main queries, and 0.85 cores seemed to be a fixed cost.

Unless a section says otherwise, figures are single runs of 3 to 8 s, with 20 million orders, three stores of 220 MB, and all servers on four
reserved cores of a busy machine with a shared disk. Totals varied by a fifth between runs, so small gains are given as shares of a `perf` profile.

## Where the time went

| CPU µs per read | Serving store | Other two stores | Gateway | Meta |
| --- | --: | --: | --: | --: |
| At 250 reads/s, before | 2,890 | 1,030 | 1,500 | 990 |
| After | 1,090 | 190 | 720 | 400 |
| At saturation, before (810 reads/s) | 1,300 | 770 | 690 | 370 |
| After (1,610 reads/s) | 720 | 80 | 290 | 80 |

"After" includes [fewer threads](../decisions/processors.md), and the first three rows ran under the profiler. The suspects had been garbage collection, merges, the scrub,
compactions and the delta's block cache. None of them appeared in the profile. Saturation was that of the device, at about 70,000 reads a second, with 2.5 cores busy.

## Each change alone

| Change | Before | After |
| --- | --- | --- |
| Concurrent shortfalls no longer compound | `seller_page` reads 552 keys; `peak` makes 68 to 79 device reads per read, and costs 3,160 and 3,130 µs | 200 keys; 46 to 49 device reads, 2,110 and 1,600 µs |
| One notification per submission | 18 and 13 wake-ups for 50 reads, 6.2 and 7.3 µs each | 1.1 wake-ups, 5.9 and 5.5 µs |
| A full page cache admits a page at its second miss | Copying pages in is 6 to 7% of the store | 1.2%, with no fewer hits |
| Prefetch instructions for the next page | Checksums are 3.7% | 1.6%, and 1.4% in the prefetches |
| Read buffers in one huge page | Pinning is 3.3%, prefetches 5.0% | 1.8 to 2.4%, and 3.4% |
| A planned point keeps its extent, and is prefetched on resumption | List search and delta filter are 6.5% | 3.8%, and 0.8% in the prefetches |

- **The largest cause was not in the store.** A filtered page learns its first size: each execution that fell short enlarged the shared estimate by a fifth.
  Concurrent executions had all tried the same size, so the estimate overshot, and then fell by 0.1% per execution. A twentieth of the reads made two fifths
  of the device's work. Growth now starts from the size that the execution used, and the estimate falls at least four times as fast.
- **Hedges** sent 15% of the device reads to the other stores, which share the same device. [Their budget](../decisions/hedging.md) is now tighter.
- **A virtual CPU that has halted returns with cold caches.** A search of a 4 KiB array missed again 1 ms after the same search.
- Only the last read of a submission signals the eventfd. This device completes in order; on others, a timerfd polls for the reads that it has overtaken.
  The first version lost the wake-up if that last read needed a blocking call, which a stress test found as a hang.
- Huge pages for buffers had been [tried and removed](../decisions/device-reads.md). A gain of 3% was invisible in the totals.

On one-core stores at 11,250 keys a second, these changes together took the process from 0.33 to 0.27 cores. Two more were not measured alone.
Requests have one key there, so the first keys of 32 requests are located together. And the first touch of a cache frame is a 35 µs fault in the
hypervisor, which took a tenth of the core for three minutes, so an idle store now populates its cache with huge pages.
The list search was 4% of what remained. It has since got two levels, without a new measurement.

## What did not help

| Attempt | Result |
| --- | --- |
| A row cache of 60%, which admits every row | 43.6 and 44.7 device reads against 47.2 and 45.7, and no less CPU. Hot keys change every 30 s, so few reads repeat. |
| One thread in each store | 1,780, 1,850 and 1,800 µs at 600 reads/s, against 2,030, 1,970 and 1,800, with no better p99 |
| Dividing the keys among the three replicas' caches | Not built: a larger cache gained little, and each page would need three exchanges |
| io_uring with registered files and buffers | Not built: it could save at most the 4% of pinning and file lookups |

## What remains

A third of the serving store is `io_submit`, at about 6 µs for each of 47 device reads. That is 280 µs of a read that costs 730 to 890 at saturation on an idle
machine. The rest of the store's profile is flat, and the gateway takes a quarter of the total. A quarter of PostgreSQL's cost would be about 520 µs.

## Beside PostgreSQL

On an idle machine at `e3bf7f3`, without the kernel's threads, three runs gave these ratios of CPU per read. The [published figures](../../docs/performance.md#from-disk)
are later and higher. In between, gateways stopped [pacing](../decisions/pacing.md) pages from disk at low concurrency, which halved the latency; whether that explains the CPU was not tested.

| Load | 20% | 50% | 80% | Saturation |
| --- | --- | --- | --- | --- |
| Ratios | 0.38, 0.44, 0.39 | 0.34, 0.32, 0.34 | 0.31, 0.33, 0.32 | 0.31, 0.42, 0.35 |

The published figures come from six runs, and include the kernel's threads. Runs 1 and 2 are of `50ed3d1`, and runs 5 and 6 of `5a01f91`, on another
virtual machine whose data was loaded beforehand. Their 20% loads were about 320, 320, 148 and 275 reads/s. During run 5 the virtual CPUs waited 104 s
for the host, against 8 and 11 s in runs 4 and 6. All six predate `f76a78a`, which shrinks the page cache near the memory limit.

| Runs 1, 2, 5 and 6 | Ordex | PostgreSQL | Ratio | Against `debug_io_direct=data` |
| --- | --- | --- | --- | --- |
| `newest` at saturation, CPU ms | 0.58, 0.72, 0.59, 0.92 | 1.78, 1.89, 1.78, 2.19 | 0.33, 0.38, 0.33, 0.42 | 0.47, 0.46, 0.50, 0.60 |
| The same, rewritten for PostgreSQL to allow a bitmap scan | 0.63, 0.68, 0.82, 0.77 | 1.75, 1.82, 2.40, 2.03 | 0.36, 0.37, 0.34, 0.38 | |
| `history` at saturation, CPU ms | 0.75, 0.85, 1.05, 0.97 | 2.91, 3.18, 4.30, 3.70 | 0.26, 0.27, 0.25, 0.26 | 0.34, 0.30, 0.36, 0.30 |
| `peak` at saturation, CPU ms per read | 0.99, 1.03, 1.13, 1.11 | 2.46, 2.53, 3.79, 2.78 | 0.40, 0.41, 0.30, 0.40 | 0.46, 0.50, 0.48, 0.49 |
| `peak` at saturation, reads/s | 2,080, 2,040, 1,820, 1,920 | 1,660, 1,590, 738, 1,380 | 1.25, 1.28, 2.47, 1.40 | 1.20, 1.19, 1.19, 1.09 |
| `peak` at 20% load, CPU ms per read | 1.77, 1.89, 2.81, 2.02 | 3.58, 3.97, 6.16, 4.56 | 0.50, 0.48, 0.46, 0.44 | |
| at 50% | 1.13, 1.46, 2.47, 1.52 | 3.06, 3.50, 5.31, 3.79 | 0.37, 0.42, 0.47, 0.40 | |
| at 80% | 1.18, 1.18, 1.94, 1.37 | 2.56, 2.81, 4.40, 3.33 | 0.46, 0.42, 0.44, 0.41 | |
| `peak` at 20% load, p99 ms of `newest` | 5.2, 5.8, 12, 5.8 | 10, 11, 74, 13 | 0.50, 0.52, 0.16, 0.43 | |
| at 50% | 5.9, 50, 48, 19 | 14, 18, 149, 25 | 0.44, 2.87, 0.32, 0.74 | |
| at 80% | 10, 7.8, 52, 11 | 22, 25, 110, 31 | 0.48, 0.31, 0.47, 0.34 | |
| Export, thousand rows/s | 200, 220, 122, 161 | 442, 547, 368, 396 | 0.45, 0.40, 0.33, 0.41 | |

Run 3 (`50ed3d1`) left no figures. In run 4 (`5a01f91`) the OOM killer ended the driver before the first direct I/O result, so there was no report.
The likely cause is that the driver still occupies the memory when PostgreSQL restarts with four times the `shared_buffers`. Its progress log has these figures, without the kernel's threads:

| Run 4 | Ordex | PostgreSQL | Ratio |
| --- | --- | --- | --- |
| `newest`, its rewritten form, `history` and `peak` at saturation, CPU ms | 0.48, 0.54, 0.57, 0.70 | 1.65, 1.90, 2.81, 2.72 | 0.29, 0.28, 0.20, 0.26 |
| `peak` at saturation, reads/s | 2,650 | 1,100 | 2.40 |
| `peak` at 221, 552 and 882 reads/s, CPU ms | 1.67, 1.26, 1.15 | 3.86, 3.71, 3.18 | 0.43, 0.34, 0.36 |
| The same, p99 ms | 5.7, 6.1, 7.3 | 20, 56, 87 | 0.29, 0.11, 0.08 |
| Export, thousand rows/s | 239 | 512 | 0.47 |

## Beside heavy statements

`ordex bench disk-isolation --server-cores 4` at `f0bd916`, one run of each input beside 500 reads/s. Each p99 is that of the worst 6 s. The stores' limit is 220 MB,
and their peak includes earlier inputs. The goal of twice the p99 is met only by the first two.

| Beside | Its time, s | p99 of `newest`, ms | Of checkouts | Peak MB |
| --- | --: | --: | --: | --: |
| Nothing | | 5.2 to 6.7 | 8 to 12 | |
| 50 `ILIKE` terms over 8 MB | 0.19 | 7.0 | 13 | 170 |
| `ILIKE` with no match in 100 MB | 0.10 | 6.5 | 15 | 214 |
| 100 clients that each search 50 MB | 8.3 | 45 | 46 | 236 |
| `NOT IN` with 5,000 values | 0.12 | 48 | 72 | 236 |
| `count(DISTINCT)` over a left join | 0.47 | 17 | 22 | 236 |
| `UPDATE` of a million rows (three runs, an earlier commit) | 8.6 to 12 | 148 to 449 | 533 to 919 | 250 to 280 |
| `DELETE` of a million rows, then `min(id)` | 17 | 645 | Errors or timeouts | 210 |
| 400 deletions of the 1,000 oldest rows | 39 | 52 | 113 | 217 |
| 4 million inserts from 16 clients | 89 | 1,009 | Errors or timeouts | 270 |

Two remedies for scans were measured together: at most 16 bulk reads beside pages, and pauses
while pages wait for a core. They took the p99 beside 100 clients from 119, 89 and 131 ms to 34, 87 and 69, and beside `NOT IN` from 50, 80 and 58 to 41, 31 and 51.
The scans then take up to twice as long.

Two remedies for the `UPDATE` failed on the busy machine, where its p99 was 229 ms: delaying large proposals while pages wait for a core (369 ms), and sending one at a time for a third
of the time (225 ms, and twice the duration). A request then spends about 40 ms in the device's queues, and 2 ms or less waiting for its first core. Three replicas write to the one device.

**The errors.** That run did not record their class, and a sample has about 100 checkouts, so one or two failures set its p99. A repetition at `f0bd916` with 3 million orders had none,
with checkouts at a p99 of 5.2 s beside the `DELETE` and 2.2 s beside the inserts. At `ac13c94` with stores of 128 MiB, one sample beside the inserts had 207 failures in 3,177 requests.
All were 53000 from `--max-active-queries`. The likely cause of the slow checkouts is that they queue behind large prepares in a shared group's serial apply: 77 slow writes ended
within 0.1 s of each other. During a `DELETE`, half or more of the apply's CPU is the conflict check, which makes one LSM point lookup per key. No remedy was tried.

**Old snapshots.** One run each at `ac13c94`, beside 400 reads/s, with at most a million orders, on six reserved cores with a shared disk. No request failed.

| p99 of `newest`, and of checkouts, ms | While it is held | In the minute after its release |
| --- | --: | --: |
| A snapshot that is 1.2 million commits old | 7.9, 92 | 7.5, 124 |
| A cursor that is open for 10.6 minutes under 200 updates/s (with neither: 3.3, 24) | 5.1, 23 | 4.6, 20 |

**40,000 correlated top-1 subqueries** right after an `INSERT` of their 320,000 rows exceeded a timeout of 2 s in three of three runs, and took 2.5 s under the profiler.
They take 1.6 s after 8 s, and 0.9 to 1.1 s after 32 s or more. There are only 160 round trips for 633,000 keys. At first the stores are still resolving the load's spilled intents, and
read each row from the delta. The gateway's 30 µs of CPU per [task](../decisions/continuations.md) account for the second that remains.
