# Overload and stalled clients at the gateway

**Problem.** Offered twice its capacity, a gateway served every query late and none within its limit. The excess should be
refused quickly, but a burst, an election or an unreachable group must not turn into refusals.

All figures are for the `peak` mix, open loop over 2,048 connections, with 3 stores and all servers on 4 cores of a quiet
machine: three runs each, alternated with the row above. The same servers reach 16,000 to 25,000 reads/s in a closed loop.
In an open loop at 16,000 reads/s their goodput is 13,400 to 15,900, so that is about their capacity.

| Rule | Goodput at 32,000 reads/s | p99 of a refusal, ms |
| --- | --- | --- |
| None (offered 38,000 to 41,000) | 0, 0, 0 | |
| Refuse above 128 queries per core | 4,100, 7,300, 14,000 | 35 to 55 |
| Detect at that limit, then hold a third of it | 13,400, 15,800, 17,500; later 15,300, 15,700, 16,400 | 6 to 48 |
| Detect at that limit, then hold between a quarter of it and where latency grows (chosen) | 13,400, 14,800, 15,700 | 9 to 48 |

- **Counting the queries in flight** was the first detector. Queries that wait for an unreachable group would have filled
  it, so they aged out after 100 to 200 ms; then a slow machine, where every query takes 500 ms, never reached the limit.
  The detector now sums the latencies of the queries that succeed, which is their concurrency by Little's law.
- **One limit for both jobs** fails: it must be high so that ordinary closed loops are never refused, and at that height
  the admitted pages miss 20 ms.
- **A fixed lower limit latches.** With pacing, most latency is waiting. After a cold start tripped it, a gateway with 3
  threads refused half of 12,000 reads/s indefinitely while using 0.6 cores. The chosen rule raises the limit while latency
  stays flat. It gives up about 6% of the goodput under real overload for that.
- A latency threshold was not tried: the normal latency differs several times between one machine and a fleet.

A refusal costs the gateway one read and one write, about a quarter of a page, so goodput still falls as the excess grows.
A client that holds more than 128 busy connections per gateway core looks like overload, and is refused in part.

## A lower floor

On 12 cores a quarter of the limit is 384 queries, at which 30 to 55% of the admitted reads missed their latency limit. The floor is
now an eighth, and the concurrency stops rising at 1.25 times the floor's latency instead of 1.4. The two were not measured apart.

12 stores, 1 million orders, 70,000 reads/s offered over 4,096 connections, three alternated runs of 3 s. The host withheld 2 to 4 cores,
and the second row was also a [profile-guided build](cached-cost.md#what-did-not-help), which gains at most a few percent.

| Rule | Reads/s answered | Goodput | p99 of a refusal, ms |
| --- | --- | --- | --- |
| A quarter, 1.4 | 21,900, 20,800, 28,000 | 12,800, 9,100, 20,000 | 72, 37, 54 |
| An eighth, 1.25 (chosen) | 20,100, 24,300, 23,100 | 17,900, 21,900, 22,000 | 14, 12, 23 |

On a quiet host, `ordex bench overload` then gave 0.81, 0.99 and 0.96 of the goodput at the peak rate. The goodput under overload
was nearly constant, at 33,300 to 35,100; the peak rate that the search found was not.

## Stalled clients

1,000 exports that stop reading, beside 200 `history` pages a second:

| `--memory-limit` | Rule | Exports admitted | Pages | Peak RSS |
| --- | --- | --- | --- | --- |
| 512 MiB | Read-ahead limited to half of the pool | 532 | All refused with 53000 | 441 MiB |
| 512 MiB | Also refuse, above 7/8 of the pool, a query that is about to wait for its client | 556 | All answered, p99 4.7 ms | 425 MiB |
| 2 GiB | The same | 1,000 | All answered, p99 4.2 ms | 915 MiB |

The wrong guess was that limiting read-ahead leaves memory for pages. The shares that admission guarantees to each export,
about 300 KB, filled the other half. Other changes to the accounting landed between the first two rows.

Parsing was uncounted too: a 3.3 MB `INSERT` of 100,000 rows took the process to 289 MiB. Long query strings now reserve an
estimate of that before they are parsed.

## One COPY stream

Parsing and encoding run on the connection's goroutine, and sorting and sending on others. One psql stream of text loads
1.5 million order rows, without secondary indexes, at 610,000 to 670,000 rows/s on 12 cores. That goroutine takes about
1.1 µs per row on a loaded machine, so it would limit a stream near 900,000 rows/s. Parsing was not spread over cores; several
connections do that.

## From disk

With data five times the memory, the floor of 64 queries is a queue of 30 ms at the device. `ordex bench disk-overload` gave a goodput of 503, 401 and 238 reads/s
at twice the peak rate, against 1,608, 1,502 and 1,420 at that rate. A lower fixed floor would starve a fleet, whose queries wait for 50 ms without queueing.
So the floor now sinks only while the mean latency is above 9 ms and 80% of the throughput remains.

That gave 1,369, 1,231 and 391 against 1,228, 634 and 1,134. The warm-up was also 3 s instead of 1, which excludes the half second of detection, so the
two series overstate the gain. In the third run the search found a low peak rate, and twice that was presumably so little above the capacity that the queue
spent most of the run below the limit. Such a standing queue is still not detected.
