# Reading while the snapshot call is in flight

## Problem

`newest` has three sequential stages: snapshot, index scan, fetch. Each costs a round trip, and under load a pacing interval.

## Options

1. Send the snapshot call shortly before each flush of reads. That hides the interval but not the round trip, and needs a second timer. Not built.
2. Check each batch against the snapshot and read the changed items again. The catalog may change too, so the session needs a restart anyway. Not built.
3. Run the query at the gateway's latest timestamp, check everything that it read before its first row leaves, and restart it on a change. Chosen.

The check uses the commit feed of the hot cache. A span over more than one prefix cannot be checked, so it waits for the snapshot. A
session that has just committed does not speculate.

## Gain

Shared machine, 12 stores, three alternated runs.

| Load | Tentative reads | Without |
| --- | --- | --- |
| `newest`, one client, no hot cache, p50 ms | 0.39, 0.44, 0.51 | 0.62, 0.62, 0.62 |
| The same, CPU µs per query | 560, 651, 767 | 832, 857, 796 |
| `peak` at 10,000 reads/s, `newest` p50 ms | 10.1, 8.8, 22.5 | 13.3, 16.8, 13.9 |
| The same, CPU µs per read | 287, 322, 336 | 307, 300, 316 |

It buys latency, and no CPU under load. With 4,000 customers, 1 to 3% of the reads of `peak` restart.

## Wrong guess

One timestamp per hash bucket looked precise enough. But a cached `history` page checks about 80 prefixes, and 3.9 to 5.6% of reads restarted.
Remembering which prefix of a bucket was written last brought that to 1.4 to 2.5%.

## Holding the call

On three stores a page is two exchanges, and its snapshot call three. From disk the page takes ten times as long as the call, so the call
now waits for about two store latencies, or until a query has nothing else to wait for. `peak` on 3 million orders and four cores, three alternating runs of 3 s:

| Reads/s | Call | Gateway's socket writes per read | Meta's CPU per read, µs | `newest` p50, ms |
| --: | --- | --- | --- | --- |
| 300 | With the next flush | 5.7, 5.7, 5.3 | 221, 243, 204 | 2.2, 2.2, 1.8 |
| | Held | 4.5, 5.0, 5.1 | 212, 218, 233 | 2.5, 2.4, 2.2 |
| 800 | With the next flush | 2.7, 2.8, 2.6 | 118, 108, 125 | 5.2, 4.9, 5.5 |
| | Held | 1.9, 2.2, 2.0 | 103, 86, 104 | 5.5, 4.1, 5.4 |

With the gateway's part, that is 4% of all CPU at 800 reads/s, and nothing measurable at 300.

The pacer still counted the call as three writes of every flush, and so held each stage for up to 2 ms, which raised the concurrency that it went by. Without that,
on a busier machine at 800 reads/s, p50 was 1.9, 2.9 and 6.1 ms against 6.9, 11.0 and 11.6. A read cost 980, 1,070 and 1,360 µs against 1,100, 1,230 and 1,250.
