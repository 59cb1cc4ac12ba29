# Reading pages from the device

## Problem

With data five times the memory, a page cost 9.1 ms of CPU against PostgreSQL's 4.3, and the cluster collapsed near 500 reads a second.
Stores read one key at a time. Filters ran under a lock that the log needed, so one slow `ILIKE` stalled writes for 28 s.

## The floor

`go test -run NONE -bench . ./internal/store/device`, CPU µs per 4 KiB read, one run in a busy virtual machine:

| Reads per batch | 1 | 16 | 50 | 1,000 |
| --- | --: | --: | --: | --: |
| A goroutine each, one core | 63 | 40 | 40 | 38 |
| AIO, one core | 36 | 6.9 | 5.9 | 4.8 |
| AIO, four threads | 85 | 11.6 | 7.6 | 6.0 |

So 50 scattered keys cost at least 250 µs in the kernel. Waking another thread costs as much as several keys, which decided the design:
a request is a state machine that the connection's goroutine starts and the collector of completions finishes, and no other goroutine takes part.
In the whole service on one core, a key cost 13.5 µs, 61% of it in the kernel.

## What went wrong

`newest` at saturation: 20 million orders, three stores of 220 MB and a gateway on four quiet cores. The host's speed varied by a third between minutes.

| Version | CPU µs per page: stores | Gateway |
| --- | --- | --- |
| First | 1,081, 1,062, 1,099, 1,283 | 459-577 |
| Requests queue for the device | 754, 815, 817 | 359-388 |
| And 4 KiB buffers on huge pages (commit 0fe053c; removed) | 766, 772 | 360-367 |
| Keys located in stages | 790, 658, 556 | 232-361 |
| The same with `--gomaxprocs 1` for every process | 438 | 163 |

- **Refusing at a memory bound wasted the most.** A request listed its pages and took buffers before it was refused, and over half of all
  requests were. The gateway retried them in other zones. Now they queue without buffers, and only the age of the queue refuses.
- **A cached page could be evicted while its request waited for the others.** The request then planned again and dropped all that it had
  read. With a small cache, 1,000 points cost 1 ms each, 22 and 78 times PostgreSQL's CPU in two queries. A page set now includes copies of
  its cached pages, and those queries cost 0.25 and 0.42 of PostgreSQL's. Uniform keys with no cache hits could not have shown this.
- **A false positive of the delta's filter cost a second submission**, and 1.15 reads per key after 5% of the rows had changed (2.3 in
  batches of 1,000). Read-ahead now asks the delta.
- **Reads that `RWF_NOWAIT` refused went to a blocking read each.** Beside other I/O, that was 5% of the reads and 14% of the CPU. They are now submitted again together.
- **A miss in the CPU's caches costs about 0.5 µs** in these machines, and a key passes seven pointers to its page. Taking each step for 32 keys in one
  loop cut that from 20% of the profile to about 10%. The totals are too noisy to confirm the gain.
- **Hot rows on more pages than the page cache holds never reached the row cache**, and read-ahead fetched the pages of rows that were in it. Both are fixed,
  but the two help desk queries that suggested it still cost 8 and 14 times PostgreSQL's CPU with 4 MiB of caches: they fetch 1,300 and 4,400 scattered rows.
- Huge pages for the buffers should have saved the kernel's page walks, and seemed to gain nothing. [Later profiles](../measurements/peak-from-disk.md) showed 3%.
- One thread per process saves a quarter, since waking idle threads is a third of the gateway's time at this rate. It doubled the p99 of `peak`, so it is no default.

## One core

`go test -run NONE -bench LargeStore -benchtime 1x ./internal/store/reads -rows 120000000`: 12.6 GB on a machine with one core and 4 GiB.
The client shares the core, and each request has one key. Runs of 8 s at 25,000 keys a second, with `GOGC=300`:

| State | CPU µs per key | p99 in the store, ms | Device reads per key |
| --- | --- | --- | --- |
| The first 24 s | 29, 33, 23 | 298, 66, 5.4 | 0.93-0.87 |
| Cache full | 22, 22, 20 | 199, 7.8, 5.5 | 0.86 |
| 5% of the rows changed | 25, 26, 26 | 6.7, 7.1, 7.5 | 0.82 |

- With Go's default of `GOGC=100`, one run of each gave 24, 203 and 17 ms. A store now lets its heap grow fourfold, within its share of the limit.
- The 200 ms of the first run with a full cache appeared both times, and are unexplained.
- While the cache fills, the first touch of each frame is a fault in the hypervisor. That is now limited to a tenth of the time; the effect was not measured.
- On three other such machines, the first 8 s had a p99 of 6.4, 7.8 and 11.3 ms. The first 32 MiB of the cache were then still unpaced: 0.3 s of faults.
- At 50,000 keys a second the core was saturated, and a fifth to a third of the requests were refused.

## Long requests

`runtime.Gosched` does not yield to the network: Go polls it only when nothing is runnable. On one core, a scan therefore waits for a pipe that it
has just written to. A request leaves the shared goroutines only when both the clock and an estimate of its work say so, because the clock alone
would demote any page whose thread was descheduled.

`newest` at 400 reads a second beside heavy queries, with three stores of 512 MiB on a machine at four times its cores' load. One run each:

| Beside | p50 and p99 ms | With one thread per store | The heavy query, s |
| --- | --- | --- | --- |
| Nothing (three runs) | 2.9-5.6, 14-89 | 2.6-4.4, 11-23 | |
| 50 `ILIKE` terms over 1,000 rows of 8 KB | 5.5, 41 | 5.6, 26 | 0.2-0.6 |
| `ILIKE` with `LIMIT` and no match in 100 MB | 4.4, 16 | 5.1, 25 | 0.2-1.0 |
| 100 clients that count matches in 50 MB | 5.3, 33 | 6.4, 27 | 2-15, none failed |
| `NOT IN` with 5,000 values | 4.3, 32 | 4.2, 23 | 0.2-0.6 |
| 12 clients that read 40 rows of 3.2 MB | 13, 42 | 15, 37 | 11-15 |

The highest RSS of a store was 449 MiB, most of it from loading the large rows.

## The page cache

Pages are copied out of the cache, so nothing is pinned and a read needs no frame before it starts. Each set of 32 evicts by age. At first, scans
could replace any page that was next to go; one overflow ages a whole set, so a scan then displaced a fifth of the cache in a test. Scanned pages now have an age of their own.

## First touch and huge pages

On one-core virtual machines, the first touch of 4 KiB is a fault in the host of about 35 µs. The page cache therefore grew by 13 MB/s, and took a fifth of the process's CPU for minutes.
With transparent huge pages for everything, three machines spent 19, 24 and 19 µs per key after 5% of the rows had changed, against 22, 29 and 25 without. A cold cache then had the worse p99 on two of them
(38, 13 and 7 ms against 6, 8 and 11), so a store populates its cache while it is idle.

## Several cores

One collector verified and decoded every page, so a store used 1.2 cores from disk however many it had. Submission is half of the cost, so decoding on other
goroutines could at most double that. A prototype with a fixed queue per core scaled, but cost 70% more CPU per page on a saturated disk, and 300 stores
would exhaust `fs.aio-max-nr`. Queues are therefore opened on demand, and divide the depth.

The first rule added a queue whenever the collectors were 80% busy, on the guess that a saturated device leaves them idle. It does not on a virtual disk,
which saturates at about the rate of one collector. A further queue now stays only if it raises the rate. `newest` with 128 clients on a saturated disk, without the
row cache, on four cores of a machine at four times its cores' load, in alternating runs:

| Rule | Store CPU µs per page | With one queue | Submissions per page | With one queue |
| --- | --- | --- | --- | --- |
| Utilization alone | 650, 690, 668 | 384, 570, 616 | 0.94-1.04 | 0.49-0.57 |
| And a gain in the rate | 650, 553, 722 | 714, 596, 527 | 0.51-0.53 | 0.48-0.52 |
| Utilization alone, at 500 pages a second | 876, 871, 701 | 762, 949, 846 | 1.42-1.66 | 1.26-1.67 |

On a quiet machine with files on tmpfs, eight cores then served 5.2, 4.5 and 1.4 times the keys of one (`BenchmarkDeviceScaling`). The third run stayed at two queues. The likely cause is that their collectors were below 80% busy,
since other goroutines submit and poll for them. Requests that wait for admission now also add a queue. A request also takes its buffers in batches, where each key took the shared pool's lock four times.
With both, eight cores served 1,421, 1,604 and 1,435 thousand keys a second, and one core 279, 278 and 261 thousand: ratios of 5.1, 5.8 and 5.5.
