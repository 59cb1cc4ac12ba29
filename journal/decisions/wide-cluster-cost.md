# What a read costs a wide cluster

## Problem

On one machine, 300 and 75 stores cost 21% and 14% more CPU than in 923b2079. With 300 stores on 75 one-core machines, `newest` took 66 ms at p50, against 30 for a
prototype of the transport, at 5,000 reads/s on each of three gateways.

Unless a section says otherwise, figures are from four cores of a busy AMD EPYC virtual machine, and from stores with `--memory-limit=256MiB`.

## Pings

Under reads alone, the stores on those machines made 48,000 socket writes a second, of which 23,000 were replies and 6,000 the traffic of an idle cluster. The other 19,000 match
a ping of all eight peers in every round: [one stall](intermittent-slowness.md) of 20 ms caused that for 30 s, and on busy machines there always is one.

A store now pings all peers only while one has more stalls than the others, or most are slow. Pings per round among eight peers, in a seeded model of 2,000 rounds:

| Pings that meet a stall | 1% | 3% | 10% | 20% |
| --- | --: | --: | --: | --: |
| Any peer has over three times the median count | 3.5 | 6.0 | 2.5 | 1.9 |
| **Also by three stalls, or with one among its last seven samples** | 1.8 | 1.9 | 1.6 | 1.5 |

## Huge pages

A store that wakes for one burst has a cold TLB. In a profile of 75 stores, acquiring a group's view, which is three dependent loads, took about 1.7 µs. Only stores with
several cores and a large limit had a heap in huge pages, and not its first megabytes, which hold the long-lived objects.

In one running cluster, each variant was applied to a quarter of the stores. CPU relative to the unchanged quarter, and to the same stores before; 8 s per run:

| In huge pages | Stores that serve reads: before; after | The others: before; after |
| --- | --- | --- |
| **The heap** | 1.01; 0.89, 0.91 | 1.02; 0.94, 0.91 |
| The program's text | 1.05; 1.01, 1.00 | 1.04; 1.00, 0.97 |
| Both | 1.02; 0.91, 0.90 | 1.05; 0.95, 0.91 |

The text was left alone: it gains little, and makes 38 MB of the binary resident. One-core stores now also keep their row cache in huge pages, whose own gain was not measured. It fills slowly,
so the [stall of a first touch](device-reads.md#first-touch-and-huge-pages) is rare.

## Small requests

In a wide cluster a request has one or two keys. The prefetch across requests ran only beside device reads, and loaded what a page needs, so a hit in the row cache took its misses in turn.
75 stores changed the variant every 61 ms, at 3,000 reads/s with a write every 12 ms. Profile samples of the bursts, their socket writes included, in two runs before the heap had huge pages:

| Variant, cumulatively | Samples |
| --- | --- |
| Before | 3,170, 3,355 |
| Pooled requests are taken and prefetched together | 3,049, 3,312 |
| Records, or else pages, are prefetched across requests | 2,919, 3,143 |
| **And the tables that decode their text** | 2,844, 2,857 |

## Refreshing records after a merge

While the stores on machines merged, a third of that CPU time refreshed the row cache. It looked up every key as a row, and every prefix in both directions, although most indexes are read in one way.
A store now remembers the kinds of records of each index. In `BenchmarkRefreshRows`, an index that is read by spans takes 132, 116 and 166 ns per row against 194, 234 and 278.
One that is read by points does not gain: 190, 197 and 285 against 225, 198 and 182.

## Result

Two clusters of 39 stores served `peak` at 450 reads/s at the same time. The CPU of all processes, relative to 923b2079, was 1.08, 1.18, 1.21, 1.19 and 1.19 with only the change to pings.
With all changes it was 1.17, 1.06, 1.10 and 1.11, on a far busier machine. So the regression remains.

On 32 idle cores, a development build of version 4 takes 14% more CPU than 923b2079 with 300 stores, and 17% more with 75 ([method](../../docs/performance.md#many-stores)).
The builds alternated. Semicolons separate three clusters with two runs each; the last two columns give each pair in ascending order.

| Stores | Commit | CPU µs per read | p99 ms of `newest` | `history` | `seller_page` |
| --- | --- | --- | --- | --- | --- |
| 300 | 923b2079 | 1,708, 1,650; 1,784, 1,671; 1,601, 1,600 | 24.5, 26.1; 25.6, 25.1; 23.6, 24.8 | 33, 35; 33, 34; 32, 33 | 43, 51; 37, 48; 37, 44 |
| | Version 4 | 2,081, 2,133; 1,917, 1,824; 1,874, 1,866 | 39.7, 13.9; 13.8, 13.8; 13.8, 29.4 | 23, 62; 22, 22; 22, 43 | 37, 61; 36, 39; 39, 49 |
| 75 | 923b2079 | 661, 676; 634, 665; 618, 626 | 21.7, 20.1; 13.5, 16.9; 17.8, 16.1 | 29, 30; 19, 24; 23, 25 | 35, 37; 28, 32; 28, 28 |
| | Version 4 | 729, 765; 750, 759; 735, 763 | 25.5, 15.8; 22.3, 25.3; 21.5, 17.5 | 23, 39; 34, 36; 25, 33 | 31, 37; 38, 44; 33, 41 |

The virtual CPUs waited 34, 7 and 2 s for the host under 923b2079, and 30, 3 and 17 s under version 4.

## What failed

- **A larger window.** 68% of the flushes on machines were limited by the 56 late stores, so that looked like the cause of the latency. `internal/testing/fleetmodel` was fitted to that run
  (`-fleet-gateways 3 -fleet-rate 5000 -fleet-stores-per-machine 4 -fleet-device-delay 6ms -fleet-key-cost 27us -fleet-frame-cost 350us`). No policy helps there,
  since more writes load the stores and the link as much as they shorten the wait. Two simulated seconds each:

  | Policy | Writes a second | `newest` p50, ms | p99 |
  | --- | --: | --- | --- |
  | **56 late stores** | 7,100 | 52, 55 | 79, 93 |
  | 44 | 5,900 | 59, 58 | 87, 90 |
  | 80 | 10,200 | 55, 55 | 86, 86 |
  | No limit | 11,300 | 57, 54 | 107, 100 |
  | Nor one per store | 12,000 | 138, 107 | 257, 214 |
  | Narrow batches go ahead by 30 ms; by none | 7,300; 6,900 | 54, 54; 56, 56 | 80, 86; 85, 93 |
  | Hedges after twice the median latency, not thrice | 7,100 | 56, 56 | 87, 85 |

- **One processor per store, no row cache, and a timer slack of 1 ms for the runtime's monitor thread.** Beside an unchanged cluster of 39 stores, the stores took 0.90 and 0.98,
  0.94 and 1.04, and 0.95 and 0.85 of its CPU. Two unchanged clusters differed as much: 0.92 and 0.96.
- **A single cause of the regression.** Of 1,970 additional samples in 10,200, the read path had 440, the scheduler 350, the Raft loop 340, the monitor thread 250 and the ticker 100.
