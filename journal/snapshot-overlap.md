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
