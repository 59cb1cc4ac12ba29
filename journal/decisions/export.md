# The export, and queries on whole tables

**Problem.** From disk, the export of 3 million of 20 million orders ran at 86,000 rows/s and 16.6 µs of CPU per row on 4 cores, against
PostgreSQL's 324,000 and 7.4. On a fleet it is bound by round trips of 5 to 20 ms, so 500,000 rows/s need 10,000 rows in each.

## Rows per round trip

These are from the executor's test storage with a fixed latency and the default budget. Each row adds one change.

| Change | Rows per round trip |
| --- | --: |
| Before | 2,571 |
| A position is charged 288 bytes, near its size, instead of 384 | 3,157 |
| Read-ahead gets three quarters of the budget, divided by each stage's flow instead of evenly | 6,428 |
| 32 chunks in a window instead of 4 | 7,500 |
| Chunks of half the size | 8,181 |
| Read-ahead resumes when an eighth is free instead of a quarter | 9,473 |
| Chunks of a quarter of the size (not kept) | 9,000 |

The real export went from about 900 to 12,000; its first figure is lower partly because the lookups of a losing plan kept their shares. The deeper
window exposed a starvation: with rows 100 times their estimate, later chunks took the memory and the first fell to a row per request, 457 in all.
Two changes of thresholds gave 406 and 443. Discarding the last chunks' replies gave 61.

## On 300 stores

The full-size run exported 42,000 rows/s. It was not profiled, so the causes come from a simulated cluster, in which only the network takes time:
`go test ./internal/testing/simulation -run Export -v -export-stores 150 -export-orders 100000`. A round trip takes 12 ms on average, and the
slowest of a batch about 25. For the third and fourth exports, a twentieth of the stores take 100 ms more. Each row adds one change.

| Change | Thousand rows/s: four exports | Rows per socket write |
| --- | --- | --- |
| Before | 381, 350, 96, 336 | 12-13 |
| Scattered bulk batches are sent as page requests | 352, 396, 240, 393 | 13-17 |
| Packed chunks and more read-ahead | 579, 640, 354, 488 | 13-18 |
| The same, later, with 300 stores and 150,000 orders | 514, 611, 261, 569 | 7-9 |

- **Every batch waits for the slowest of 100 stores.** Bulk requests are not hedged, and a busy store serves them last.
- **Every batch is 100 socket writes.** At 8 rows per write, 42,000 rows/s are already half of what a gateway's link carries. Page requests
  share the paced writes of a loaded gateway. The simulated one has no other load and so does not pace; that gain is not measured.
- Page requests have priority, so `kv/read/promotion.go` limits their rate and stops while the stores report queueing.

Packed chunks: a waiting position took about 420 bytes, of which 140 were its state and 64 to 80 its row as datums. Serialized, it takes about 180.
Rows per round trip in the test storage, with 300,000 orders:

| Change | Rows per round trip |
| --- | --: |
| Before | 11,538 |
| Chunks are packed, and a window has up to 64 | 18,000 |
| Their sizes are powers of two, like the capacities of batches | 19,565 |
| An eighth of the read-ahead is divided evenly, not a quarter | 20,454 |
| A streaming query reads ahead in 15/16 of its budget (7/8 was kept, to leave memory for a large row) | 26,470 |

Packing is 12% of the gateway's profile, so only a query that waits for a quarter of its time does it.

## From disk

With three stores, a gateway read everything from the one in its zone, which was CPU-bound. A large bulk batch on a small cluster now uses all
zones. On a busy machine, one store gave 49,000 rows/s, a replica chosen by group ID 70,000 (it reached two stores), and one chosen by key 101,000.

On a quiet machine with 4 cores, three runs gave 235,000, 184,000 and 197,000 rows/s, at 10.4 to 13.2 µs per row. **That is still below PostgreSQL.**
A row costs 0.6 random page reads, and submitting them is 35% of the stores' CPU. The rest is spread over finding, checking and decoding cold pages.

The deeper window did not help here, since the stores' queues were already full. With 10 million orders, an export still made 0.6 device reads per row.
A seller with 15% of the orders needs every page, and only a sort that spills to disk could read each of them once.

| Not built | Estimate |
| --- | --- |
| Sorting the keys of a batch | 4,000 orders in flight over 100,000 or more pages share about 2% of them |
| A cache of repeated products within the query | They are already read once per page, and then from the stores' row cache: about 0.2 µs per row |
| Scanning both tables and sorting on disk | About 4 µs per row here, but useless when a seller has one order in 7,000 |

## The regression of 13%

`581586b` and `344b12f` were alternated six times on 500,000 cached orders. Only the first export after the load differed: 691,000 against 616,000 rows/s,
with 40% more store CPU. The next five had medians of 1.04 and 1.05 million. So the loss was in cold reads after a load, which fits the postponed
compactions, and not in the executor. Imports no longer leave those. On a quiet machine `cdcf252` and this version gave medians of 1.00 and 1.02 million
for warm exports. Their first exports gave 922,000 and 840,000, since that one now reads the device and not the operating system's cache.

Later the warm export did fall behind `581586b`, at 0.84 to 0.96 against 0.95 to 1.18 million rows/s. Its profile was flat, and one goroutine was the limit.
A shallower window for a query that rarely waits gave no measurable gain. Routing, encoding and writing batches were 27% of that goroutine, and now
run on another while the query is CPU-bound. Five exports of 500,000 orders after each of three alternated restarts, on four cores, in thousand rows/s:

| | First | Second | Third to fifth | Their CPU µs per row: gateway, stores |
| --- | --- | --- | --- | --- |
| `581586b` | 157, 165, 162 | 901, 938, 925 | 822-914 | 1.03-1.11, 1.09-1.24 |
| Now | 265, 336, 325 | 686, 855, 621 | 1,016-1,295 | 1.05-1.35, 1.17-1.74 |

So a warm export is a quarter faster for a sixth more CPU, and the stores' caches need one more export to fill.

## Whole tables

CPU of gateway and stores over PostgreSQL's, on 1 million cached orders and a busy machine, medians of three. The second column includes the
changes to stores and the planner of the same day.

| Query | Before | After |
| --- | --: | --: |
| Count; filtered count; few groups; top 20 | 2.1; 1.1; 0.9; 1.2 | 1.9; 0.5; 1.2; 1.0 |
| Sort by numbers; by text (12-byte key prefixes) | 2.2; 2.5 | 1.0; 1.3 |
| 50,000 groups; `count(DISTINCT)`; hash join | 2.2; 2.6; 2.0 | 2.5; 2.3; 1.7 |
| Join of two large tables; anti-join (merge joins) | 2.8; 1.4 | 0.9; 0.7 |
| Lookup join of a fifth of a table in key order | 10.4 | 8.6 |
| Correlated `EXISTS`; filtered top 1 per customer | 5.6; 4.6 | 6.8; 5.7 |

The lookup join spends its time seeking each span anew within a page. The last row is the cost of [tasks](continuations.md).
