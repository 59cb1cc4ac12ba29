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

## Compact records

The 15% were chosen at 100 orders per customer. At the fleet's 500, `newest` and `history` touch a tenth of the orders, so nine tenths of a cached page are
wasted, and a read cost 31 device reads in the scale model of the fleet (`ordex bench scale-model`). Those orders fit the memory at 55 bytes each, but a record took 160, once per projection.
Giving the old cache 90% of the memory left 29 device reads.

| Part of a cached order, computed | Before | Now | How |
| --- | --: | --: | --- |
| Value | 90 | 37 | Text keeps the dictionary and symbol codes of its file, so caching needs no encoder |
| Key, file and lengths | 25 | 10 | Varints, and no stored hash or padding |
| Index | 40 | 5 | Entries of 4 bytes in buckets of 16, and a tenth of the memory in place of a quarter |

Measured, 610,260 orders took 34.7 MB, or 57 bytes each, of which 8.5 were the index of a cache that was two thirds full. A full cache would have 54.

Device reads per read of `peak` in the scale model, one run each on a machine at two to four times its cores' load. The hot keys change every 30 s,
so differences below 2 are noise. The last four rows are the last 28 s of about 90 s from empty caches, with files on tmpfs and no hedging.

| Version | Device reads |
| --- | --: |
| Before | 31.1, 31.9 |
| All changes | 13.1 |
| Without counting hits, so that eviction is FIFO | 17.7 |
| Admitting every miss, in place of one in 4 (one in 32 from a cached page) | 14.2 |
| Admitting one in 16 (64); this run had half the rate, so fewer reads per change of the hot keys | 18.5 |

`newest` on uniform customers fell from 33.5 device reads to none, and from 395 to 66 µs of the store's CPU. With 100 orders per customer it touches half of the
orders, and the memory stays with the pages: 35.1 device reads against 36.6 in two runs each. `peak` then has 31.1 and 27.4 against 36.0 and 34.1, 26 s after
that mix began, while memory was still moving. Sharing records between projections was not measured by itself; in a prototype it gave, together with
counting hits, 12 to 14 device reads in place of 16. A first comparison of the variants on the disk was void: it was so slow that the caches never filled.

A hit now decodes. In three alternating runs of `BenchmarkService`, a point in a request of 50 costs 0.63 to 0.70 µs against 0.55 to 0.59, and a span of 50 rows,
whose keys are prefix-compressed, 6.6 to 7.4 against 4.7 to 5.3. That is about 7 µs per `newest` page if all data is cached, and the gateway's cache misses.

- **Dividing the memory.** Mean hits per byte would favor whichever cache has the hottest keys, although only the marginal byte matters. Two ghost caches of equal size
  therefore see the lookups that reach the device, one as records and one as pages. They need nothing from either cache's eviction.
- **The key of a span** has a 64-bit digest of its end, limits and program, with a seed per process. Those were larger than the line items of an order.
  Two spans with the same start and file are confused with a probability of 2^-64.
- **Merges.** Keeping the records of unchanged keys would make their correctness depend on the merge, its filter and its partial installs. Instead the store
  reads the new file once more, and builds a record from it for each key that has one. Spans cannot be found from keys, so each costs one device read.
- **The index** has a size in proportion to the chunks. Rebuilding it at every step of the capacity would stall a one-core store, so it only doubles, and keeps
  up to a tenth of the row cache's largest size after memory has moved back to pages.

## Growing at full size

On machines with 14 GB per store, the row cache had 27% of the items after 18 minutes of traffic, and profiles showed it shrinking at times. The ghost cache of rows took every miss,
also those that the row cache admitted. Those never reach the device again, so while the row cache grew and admitted all, its gain looked like zero. The ghost cache also
needs minutes to fill, where that of pages needs seconds.

Admitted rows now get no ghost entry, and hits are scaled to those of a full ghost cache. The real caches were driven at a twentieth of that size, by keys with Zipf 0.8 whose ranks change
as in `peak`, and a fifth of uniform ones. Device reads per item, one run each; 5 million items correspond to 72 minutes:

| Rows that pages touch | Pages missed twice at once | Version | After 1.25 million items | 2.5 | 3.75 | 5 |
| --- | --- | --- | --: | --: | --: | --: |
| An eighth | None | Before; after | 0.57; 0.55 | 0.48; 0.41 | 0.39; 0.31 | 0.31; 0.29 |
| | 2% | | 0.63; 0.56 | 0.54; 0.41 | 0.47; 0.32 | 0.41; 0.28 |
| Half | None | | 0.72; 0.71 | 0.70; 0.67 | 0.68; 0.66 | 0.66; 0.66 |
| | 2% | | 0.74; 0.73 | 0.74; 0.73 | 0.74; 0.73 | 0.73; 0.73 |

The 2% are a guess, with which the old version had the hits of the machines. Such misses still count as a gain of pages, which keeps the last row from reaching the one above it.

## Reloading after a restart

Traffic caches one row per device read, so a fleet's store would need 40 minutes or more (computed). A list of keys would take over 100 MB there, and would hold
erased keys. A store therefore saves a Bloom filter when it stops, and afterwards scans the files that had cached rows. In the scale model that is 1.2 MB and 2.1 s
under load, and the first seconds of `newest` need 1.2 device reads per read in place of 29.8 (one run).

The filter is now also saved periodically, and an erasure deletes it. A store that was killed reloaded 813,000 records in 9.5 s, on a machine at three times its cores' load, and a new
store had 22 MB of records within 15 s of its start, before its first read (one run each). Files that were merged after the last save are not reloaded.

For a copied file, the peer scans that file and probes its cache. Visiting its whole cache, as a save does, would take about 0.4 s per call on a fleet's store (estimated), and a
store that is being drained gets a call for every file.

## Where the remaining device reads go

Counted by index in the scale model, per read of `peak`, in the last 30 s of 70 s at about 2,500 reads a second:

| Items | Read | From the device | Cached, MB |
| --- | --: | --: | --: |
| Orders of customers | 31.9 | 6.1 | 31.9 with the next |
| Orders of sellers | 9.0 | 4.1 | |
| Line items of an order | 4.3 | 2.1 | 4.2 |
| Products and customers | 6.4 | 0.6 | 1.4 |
| Index spans | 0.9 | 0.5 | 7.4 |

I expected a poor policy or the index spans. But the newest orders of all customers alone fill two thirds of the cache, and later pages and sellers touch the other nine tenths
of the table. So these are misses of capacity, and only [the memory of the other replicas](cache-partition.md) removes many.

## Entries of spans

A span's record was its result. So each limit had its own, none could be refreshed or reloaded, and 44% of the index spans of `peak` bypassed the cache, since their customer had a write in the delta.
A record now has the first entries of the span in its file, and the scan continues from the pages if it needs more. Its key is exact, with no digest.

Hits of the customers' index rose from 0.29 to 0.59 of 0.85 spans per read, and device reads fell from 0.47 to 0.24. The price is that a hit runs the scan: 50 rows with a text field cost 12 to 13 µs
in `BenchmarkService` instead of 6.7. A filtered span that examines over 1,024 keys or 8 KiB is no longer cached.

## Hits

With all data cached and a small gateway cache, `peak` spent 8% of a store's time on probes of the delta's filters, each a miss in the CPU's caches. Extents are now found, and filters prefetched, for 32 keys at once.
Probing, locating and prefetching fell from 20% of the profile to 14% (one profile each). The largest remaining part is Pebble, with 22% for the 4% of the items that are in the delta. Caching those needs invalidation, and was not built.

| Left as it is | Measured on a busy machine | Reason |
| --- | --- | --- |
| Doubling the index of a shard | 4.6 ms at best, at a fleet's size | It happens once per shard at that size. An incremental rebuild would let replaced records reappear |
| Refreshing after a merge | 215 ns per row of the file, with a tenth cached (`BenchmarkRefreshRows`) | That is 2 µs per record, against a device read. It is now skipped if the old files never had a record |
