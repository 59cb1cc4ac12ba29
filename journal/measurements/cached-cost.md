# Cached pages and writes after segment files

**Problem.** Reading from disk more cheaply should not make cached pages or writes more expensive than in the release `cdcf252`.
The method is that of [performance](../../docs/performance.md#method). Each list has one figure per run, in order.

## Beside PostgreSQL 18, at `6af6b93`

| Measure | Ordex | PostgreSQL |
| --- | --- | --- |
| `newest` at saturation, CPU µs | 82.5, 81.8, 92.9 | 132, 131, 153 |
| `history` at saturation, CPU µs | 132, 139, 156 | 423, 425, 472 |
| `newest` and `history` with 64 clients, CPU µs | 86, 85, 101 and 156, 149, 163 | As above |
| One client, p50 ms | 0.50, 0.42, 0.40 | 0.23, 0.22, 0.23 |
| `peak`, goodput | 39,700, 34,200, 37,200 | 25,900, 22,300, 26,700 |
| `peak`, goodput per core | 4,020, 3,640, 4,350 | 2,620, 2,880, 2,970 |
| `peak`, p99 ms | 25.1, 20.7, 15.9 | 8.1, 1.7, 1.8 |
| Literal against prepared: `newest`, `history` | 1.06, 1.13, 1.08 and 1.18, 1.11, 1.22 | |
| Goodput at twice the peak rate, against at that rate | 0.81, 0.99, 0.96 | |

`peak` had [4,920 per core](released-figures.md) before, on another day.

## Pages against earlier versions, at `07a7912`

`ordex bench reference --repeats 1`, with the earlier version loaded by COPY, since it has no import. Runs lasted 3 s after 5 s of cache
warm-up against the release, and 2 s after 3 s against the [baseline](baseline.md). CPU µs per query:

| Earlier version | Mix | Now | Then | Ratios |
| --- | --- | --- | --- | --- |
| `cdcf252` | `newest` | 97, 83, 91 | 90, 76, 87 | 1.08, 1.08, 1.04 |
| | `history` | 166, 133, 135 | 140, 130, 124 | 1.18, 1.02, 1.09 |
| | `peak` | 226, 211, 224 | 205, 179, 179 | 1.10, 1.18, 1.25 |
| `baseline` | `newest` | 92, 81, 89 | 625, 538, 582 | 0.15, 0.15, 0.15 |
| | `history` | 155, 156, 161 | 1,150, 1,730, 1,280 | 0.14, 0.09, 0.13 |
| | `peak` | 222, 218, 222 | 1,070, 1,070, 1,290 | 0.21, 0.20, 0.17 |

So the goal is missed: every run costs more than the release, and `peak` saturates at 44,600 to 47,100 reads/s against 49,300 to 55,400.
The cause for `peak` is [below](#where-peak-became-more-expensive). That of the 8 to 9% on pages without writes was not found.

## Writes against the release

`ordex bench writes --duration 1s --warmup 300ms --repeats 1`, at the same commit. CPU µs per commit:

| Transaction | Clients | Now | `cdcf252` | Ratios |
| --- | --: | --- | --- | --- |
| Checkout | 8 | 2,910, 2,990, 2,450 | 2,490, 2,600, 2,390 | 1.17, 1.15, 1.03 |
| | 64 | 851, 803, 784 | 840, 713, 710 | 1.01, 1.13, 1.11 |
| | 256 | 503, 455, 462 | 487, 425, 416 | 1.03, 1.07, 1.11 |
| Pipelined checkout | 64 | 637, 601, 571 | 678, 606, 585 | 0.94, 0.99, 0.98 |
| | 256 | 387, 342, 337 | 429, 376, 369 | 0.90, 0.91, 0.91 |
| Update of one row | 64 | 275, 277, 310 | 295, 268, 276 | 0.93, 1.03, 1.12 |
| | 256 | 178, 188, 156 | 162, 190, 174 | 1.10, 0.99, 0.90 |

Earlier ratios of 1.3 to 1.9 for the update did not reproduce, although no change was aimed at it.

## Where `peak` became more expensive

The guess was the gateway: memory accounting, READ COMMITTED and competing plans. It was wrong. With 1 million orders and 512
clients, in the third run of 3 s after the load, on a host that withheld up to 3 cores, CPU µs per read were:

| | Gateway | Stores | Meta |
| --- | --- | --- | --- |
| `cdcf252` | 198, 170, 167 | 65, 53, 47 | 17, 12, 10 |
| `c051fde` | 184, 178, 172 | 83, 76, 73 | 13, 12, 11 |

In profiles from a busy machine, reading items was 29 to 36% of the stores' time, against 7%. The row cache now holds only results
from immutable files. A key or span with recent writes, which is also what the gateway's cache lacks, therefore costs a Pebble seek,
and a span also decodes its pages again. The rest is the decoding of points that miss the row cache, and the probes of the delta's filter.
A cache of results that include the delta would need invalidation by commits. It was not built.

Without the gateway's cache (45 stores, 1,500 reads/s, a busy machine), the gateway's profile was 32% system calls and 11% scheduler,
and no function of Ordex exceeded about 1% by itself. Only [fewer writes](../decisions/pacing.md) would change that much.

## Cached queries take their snapshot first

The profiles of both versions were flat and alike, with cache misses in every function that touches a query's state. A query that the gateway's cache
answers ran to its first row, waited for the snapshot beside hundreds of others, and came back to cold memory. With the snapshot first, it runs in one piece, in the
operators and buffers that the previous query has just released. 500,000 orders and 256 clients on four cores, CPU µs per query, alternated:

| | `newest` | `history` |
| --- | --- | --- |
| `cdcf252` | 80, 72, 75, 80 | 130, 122, 135, 127 |
| Tentative reads | 91, 86, 71, 75 | 151, 138, 123, 112 |
| Snapshot first | 64, 64, 71, 70 | 116, 111, 99, 92 |

A query that misses the cache pays a round trip for that order, so a session uses it only while over three quarters of its queries need no store.
At `48b7148`, by the method above, the gain on 12 cores and 2 million orders was smaller:

| Mix | Now | `cdcf252` | Ratios |
| --- | --- | --- | --- |
| `newest` | 93, 78, 76 | 100, 81, 77 | 0.93, 0.96, 0.99 |
| `history` | 146, 127, 125 | 150, 129, 130 | 0.98, 0.98, 0.96 |
| `peak` | 245, 206, 207 | 223, 191, 192 | 1.10, 1.08, 1.08 |

The excess of `peak` did not reproduce on a busy machine with 256 clients and 1 million orders (281, 285 and 296 µs against 312, 299 and 332), so its cause is
not established. There, reads were 36% of the stores' profile, and seeks in the delta 15%.

That commit also has these changes. Two gateways ran `peak` side by side on one cluster with 8,000 ranges, for four samples of CPU µs per read:

| Change | Without | With |
| --- | --- | --- |
| Huge pages for the heap, requested before it is touched; 1,500 reads/s | 427, 420, 422, 442 | 407, 413, 393, 417 |
| Range searches in stages, with prefetches; 1,000 reads/s | 510, 490, 475, 502 | 498, 492, 468, 492 |

`types.Type` had gained a fifth field, with which the compiler no longer keeps a struct in registers. That was 2.6% of an export's profile.

## Against earlier versions, at `5612e11`

On the otherwise idle 32-core virtual machine, with 12 server cores and 2 million orders. Runs lasted 2 s after 3 s of cache warm-up. CPU µs per query:

| Earlier version | Mix | Now | Then | Ratios |
| --- | --- | --- | --- | --- |
| `cdcf252` | `newest` | 85, 74, 86 | 89, 74, 85 | 0.95, 1.00, 1.01 |
| | `history` | 146, 111, 141 | 160, 116, 145 | 0.91, 0.95, 0.97 |
| | `peak` | 231, 214, 197 | 206, 189, 162 | 1.12, 1.13, 1.22 |
| Baseline, `4132bbe` | `newest` | 77, 75, 86 | 669, 481, 578 | 0.12, 0.15, 0.15 |
| | `history` | 151, 125, 152 | 1,950, 677, 2,510 | 0.08, 0.19, 0.06 |
| | `peak` | 232, 188, 226 | 1,470, 1,050, 1,410 | 0.16, 0.18, 0.16 |

So `peak` still costs more than in the release, and saturates at 42,300, 45,700 and 48,800 reads/s against 47,700, 52,600 and 59,100.
`newest` costs the same but keeps fewer cores busy: 108,000, 114,000 and 94,700 queries/s against 112,000, 137,000 and 121,000.

A busy machine (load average 74 to 114) again hid the regression. There, `5a01f91` ran for 3 s with 1 million orders and 256 clients on four shared cores:

| Mix | Now | `cdcf252` | Ratios |
| --- | --- | --- | --- |
| `newest` | 87, 83, 83 | 101, 98, 111 | 0.86, 0.84, 0.74 |
| `history` | 137, 136, 135 | 152, 178, 170 | 0.90, 0.76, 0.79 |
| `peak` | 237, 281, 270 | 292, 295, 327 | 0.81, 0.95, 0.83 |

## What did not help

**A profile-guided build**, tried [again](performance.md#what-did-not-help) with merged profiles of all roles. In six alternated runs of
`peak`, the gateway took 199, 182, 187, 193, 181 and 186 µs with it, and 187, 311, 200, 200, 199 and 189 without. The ranges overlap, the host
withheld 2 to 4 cores, and every package is compiled a second time, so no profile is committed.

**Caching rows of the delta** was reconsidered after the work on [reads from disk](peak-from-disk.md). With 1 million orders and three stores on four cores, `peak` cost
197, 188 and 156 µs per read against the release's 201, 202 and 201, of which the stores took 48, 42 and 39 against 38, 39 and 40. Searching the delta is about 7 µs of that,
for one item per read. Most such items presumably reach a store because they have just changed, so the cache was again not built.

## A development build of version 4

These three runs shared the machine with those of [the scale model](scale-model.md). The warm-up of 3 s left the gateway's cache partly cold for the unique key.

| Measure | Ordex | PostgreSQL |
| --- | --- | --- |
| `newest` at saturation, CPU µs per query | 90.7; 93.6; 80.1 | 167; 167; 142 |
| queries/s | 110,000; 109,000; 128,000 | 69,100; 69,800; 83,100 |
| `history` at saturation, CPU µs per query | 159; 161; 132 | 729; 701; 535 |
| queries/s | 69,200; 70,700; 84,800 | 16,300; 16,800; 22,100 |
| `newest` with 64 clients, CPU µs per query | 101; 96.9; 83.3 | 167; 167; 142 |
| queries/s | 58,000; 61,000; 64,600 | 69,100; 69,800; 83,100 |
| `history` with 64 clients, CPU µs per query | 161; 160; 133 | 729; 701; 535 |
| queries/s | 48,200; 50,000; 55,100 | 16,300; 16,800; 22,100 |
| One row with 64 clients, CPU µs per query | 86.9; 105; 62.1 | 59.7; 57.9; 49 |
| queries/s | 59,900; 52,800; 61,500 | 158,000; 170,000; 198,000 |
