# The row cache

## Problem

`newest` reads an index page and 50 scattered rows, and should cost about 40 µs over all processes. Pebble alone took 3.2 µs
for a row from its block cache, 9 µs from the operating system's, and 22 µs for the page: 180 µs before any network.

## Tuning Pebble does not get there

One run each, in parallel on a loaded machine, so differences under 30% are noise. CPU µs:

| Blocks | Point, block cache | Point, OS cache | Page | Load, per entry | Bytes per row |
| --- | --: | --: | --: | --: | --: |
| 4 KiB, Snappy, columnar (kept) | 4.4 | 8.6 | 24 | 10.1 | 105 |
| 2 KiB | 5.1 | 8.4 | 22 | 11.4 | 110 |
| MinLZ | 4.6 | 9.5 | 22 | 9.9 | 101 |
| Uncompressed | 4.3 | 7.9 | 29 | 9.5 | 152 |
| Uncompressed, 2 KiB | 2.8 | 6.9 | 16 | 10.4 | 156 |
| Uncompressed, row-oriented | 4.7 | 7.8 | 18 | 7.7 | 165 |

The best saves a fifth of a miss for half as much disk again, which would cause more reads from the device.

## Design

The first idea was one record per prefix for everything. A point under a large prefix, as with a key of tenant and ID, would
then never hit, so points have their own records and a write probes two. A window of a large prefix keeps only the end that
is read, which is what the pages of a seller with 500,000 orders need.

A record holds only newest versions. Snapshots are milliseconds old, so keeping history would almost never pay.

| Change | Point, ns | Page of 50, ns |
| --- | --- | --- |
| First version, machine at load 15 | 138 | 2,008 |
| The same at load 60 | 321 to 345 | 2,353 to 2,701 |
| Bucket search moved out of the loop that loads records, at load 60 | 252 to 272 | |
| Loading a window's page before searching it, at load 55 | | 1,585 to 2,111, against 2,447 to 2,613 |

On 12 stores and 32 idle cores, `newest` with 256 connections cost the stores 446, 449 and 485 µs a query without the cache,
and 93, 99 and 129 µs with it, 2 to 5 s after a load. Fully warm, with the gateway's cache in front, one run gave 5.6 µs.
So nearly all of the remaining cost was warming up.

## Warming up

These virtual machines take 4.7 ms to touch a fresh megabyte, which shaped more than the cache's steady state did.

- **Reading ahead at each miss failed.** A miss costs 9 µs and a neighbor 0.3 µs more, so each miss cached a chunk of about
  128 prefixes. That put the scan and its page faults on the connection's goroutine, and on one-core stores it took a third
  of the CPU while queries timed out. Limited to a share of the time, it left the cache far from full after 15 s. Each new
  order also caused its chunk to be read again.
- **Background scans replaced it**, starting when bulk writes stop. Three alternating runs, 4 s after a load of 2 million
  orders, together with caching new rows as they commit:

  | Store CPU per query, µs | Reading ahead | Background scans |
  | --- | --- | --- |
  | `newest` | 151, 124, 112 | 46, 40, 41 |
  | `history` | 164, 130, 171 | 21, 81, 70 |
  | `peak` | 136, 101, 104 | 89, 103, 83 |

  The scans cost about 15 core-seconds on 12 stores, since every replica is cached whether or not it will be read.
- What remained in those runs looked like compaction. A separate run showed why: the balancer's first moves forced a flush
  10 s later, which compacted most of each store. That delay is now a minute.
- The index first had its full size, 136 MB, and random probes touched all of it at once, under the exclusive lock. The
  first 2 s of `history` after a restart ran at 100 to 354 queries a second in four of five runs. With an index that grows
  by linear hashing they ran at 1,499 and 4,914, and a store's RSS fell from 305 to 185 MB.
- Moving a slow burst to goroutines was first triggered by time alone, which preemption also causes: it accounted for 5,300
  of 6,100 deferred requests. It now also requires that the process has read from the device.
- A scan from the other end of a large prefix replaced its window, so a query for a minimum and a maximum rebuilt two windows
  every time. Now one such miss in 257 does.

## Two wrong answers from the background scans

Queries are refused while a snapshot replaces their group, so the cache was dropped only before the replacement. The
background scans are not queries, and could cache the old rows again in between. It was found by reading the code, not by
the fault runs, and `TestRowsCachedWhileAGroupIsReplacedAreDropped` reproduces it. The cache is now dropped afterwards too.

A scan also resumed at the first key that it had not read. If a smaller key was added to that prefix between two steps, as
every insert into a descending index is, the window was cached as whole without it. An independent check of recorded
histories found the missing row; the model test had not, because its index is smaller than one step. A scan now resumes at
the start of the prefix, and the model test interleaves small steps of it with writes.

## Misses on several cores

With data five times the caches, `peak` reached 0.40 and 0.37 of PostgreSQL's goodput per core, and broke its latency limit
with 4 of 12 cores busy. The cost of a miss was the first suspect. The cause was that a store ran each connection's burst on
one goroutine unless the misses read the device, so one gateway could keep only the four stores of its zone, one core each,
busy. A slow burst with misses is now spread over goroutines whenever the store has more than one core.

| `ordex bench uncached`, three runs each, beside other load | Reads/s within the limits | Goodput per core | PostgreSQL in the same run |
| --- | --- | --- | --- |
| Before | 2,270 to 2,320 | 544 to 668 | 1,480 to 1,590 |
| After | 4,430 to 4,490 | 776 to 908 | 1,320 to 1,430 |

The two versions ran one after the other, each alternating with PostgreSQL but not with each other.

## After segments

The cache above, its warmer and its lock are gone. The question was whether any row cache still pays beside a cache of compressed pages.
Store CPU µs per query for 1 million cached orders, with the gateway's cache off, alternating with the released version on a busy machine:

| Version | `newest` | `history` |
| --- | --- | --- |
| Released | 24-41 | 44-63 |
| Page cache alone | 203, 205 | 362-376 |
| A row cache of segment contents, indexed by a Go map | 89, 93 | 167, 185 |
| Whole span results, and prefetching in a table of its own | 63, 71 | 108, 113 |
| Huge pages, and lists searched by 16-byte heads | 54, 55 | 100, 100 |
| Prefetch loads in a loop by themselves | 47, 51 | 93, 111 |

Without one, a cached page would cost twice as much over all processes, so it stays, with 15% of the memory. Its keys name immutable files, so it needs no
invalidation, and a miss costs 4 µs, so it needs no warmer. A hit still costs nearly twice the old one, because it first finds the extent
and probes the delta's filter. With the gateway's cache on, the totals differed by less than their noise. Rows in the delta are not cached, and cost a Pebble lookup until they settle.
