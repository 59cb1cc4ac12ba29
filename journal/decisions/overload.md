# Overload and stalled clients at the gateway

## Admission by measured queueing

[The manual](../../docs/internals/admission.md) describes the result.

**Problem.** [The first controller](#the-first-controller) took the latency of statements for load. Stress tests of 923b2079 showed four failures:

- After a burst of 8 s, an idle gateway refused 25 to 76% of its usual load for minutes, since that load's latency was above a fixed 9 ms.
- 400 writers of one row made it refuse 56% of unrelated pages.
- On 192 cores of virtual machines, where a page takes 33 ms, one gateway refused half of its reads on a third of its cores.
- 5,000 busy connections got 2,100 to 10,600 reads/s where 500 got 74,000. The CPU went to 160,000 refusals a second.

**Roofline.** A refusal costs the gateway about a quarter of a cached page. At four times the capacity, refusing the excess at once would
take three quarters of its CPU, and with immediate retries all of it. No choice of limit can then keep 85%. The gateway must hold the connection
instead, so a refusal is slow by design: about 1 s with 5,000 connections, where it took 6 ms.

### Options that were not built

| Option | Why not |
| --- | --- |
| A limit that follows the gradient of latency or throughput | It needs no meters. But each of 12 gateways sees almost no effect of its own limit on shared stores, so none would back off. |
| A limit on the rate | Lock waits would need no hooks. But it is not self-clocking: a pause of the stores builds a queue until the next sample. |
| Slots that expire after 100 ms, in place of hooks at lock waits | A hot row with 3,000 commits/s would still hold 300 slots. |
| The Go scheduler's latency as the CPU signal | It omits the sockets that are ready but not yet polled. |
| First in, first out, with a short timeout | Every answer would carry the whole timeout, and refusals could not be delayed. |

### What failed

"Model" is the package's test: one queue of 2,000 requests/s on a simulated clock. "Local" is `ordex bench` on two server cores of a busy machine, one run each.

| Version | Result | Change |
| --- | --- | --- |
| A sample without a finished probe counts as no delay | Local: with a backlog of 200 ms, most samples were empty. The limit came after 3 to 5 s. | The unfinished probe counts. Refusals then started within about a second. |
| Any waiter takes a free slot | Local: 16 to 56% of the answers to 5,000 connections were late. | Late waiters may fill only 60% of the slots, and retries go last. Together: 6 to 10% after the first second. |
| A floor of 60% of the throughput is the only guard against a delay that the gateway does not cause | Model: with a fixed delay of 80 ms and no overload, 40,712 of 64,000 requests were refused. That is the old bug again. | A delay that remains at low throughput becomes a baseline: none refused. |
| That baseline is learned at any dip, and decays by 2% a sample | Local, from disk: it was learned while the initial backlog drained. Goodput was 76 against 1,160. | It is not learned then, and decays by 20% while the delay nears the raised target: 1,110 against 1,130. |
| Refusals start 500 ms after the limit | Model: a stall of 2 s at half of the capacity ended in 506 refusals. | A shrinking backlog is not refused: none. |
| Only first attempts count toward `--max-active-queries` | Model: 256 of them stood in the queue, and were admitted after a second. That wasted 12% of the capacity. | They are refused after 500 ms. |
| The regulator of writes stays while any write waits | Local: its limit grew to 2³¹ behind the shared one. | A limit that holds back nothing is lifted. |

Retries go last because of arithmetic, not a measurement: from disk, 5,000 retries a second would compete with 2,000 new requests, and all of them are late.

### Targets

An earlier build had a target of 3 ms, a page was late after 4 ms, and writes had 20% of the slots and could borrow. On a quiet machine, with servers on
4 cores and overloads of 12 s, it missed the goal for cached data. Each figure is from a new cluster with its own search for the peak rate.

| Goodput, % of that at the peak rate | Cached | From disk |
| --- | --- | --- |
| Four times the peak rate | 90, 65, 62 | 47, 124, 118 |
| The same with retries | 75, 63, 62 | 113, 118, 108 |
| 5,000 busy connections | 120, 91, 103 | 88, 109, 129 |

A sweep at 52,000 reads/s offered, where 256 closed-loop clients got 12,400 to 15,200. The host withheld CPU in the second run.

| Target for the CPU, ms | For the stores | Late after | Share of writes | Goodput |
| --: | --: | --: | --: | --- |
| 3 | 3 | 4 | 0.2 | 7,746, 6,022, 7,874 (medians of three clusters) |
| 1.5 | 3 | 4 | 0.2 | 7,548, 6,295, 9,357 |
| 1.5 | 3 | 2 | 0.2 | 8,093, 6,883, 8,556 |
| 1.5 | 3 | 2 | 0.1 | 8,446, 6,883, 10,749 |
| 3 | 3 | 2 | 0.1 | 8,312, 6,217, 9,487 |
| 2 | 2 | 2 | 0.1 | 9,013, 7,182, 9,904 |
| 1 | 2 | 2 | 0.1 | 8,430, 8,040, 9,818 |
| 1 | 3 | 2 | 0.1 | 8,614, 6,408, 10,097 |
| 0.7 | 2.5 | 2 | 0.125 | 8,347, 5,734, 10,372 |
| 1.5 | 3 | 1 | 0.125 | 7,723, 7,334, 10,311 |

The optimum is flat, so one target of 2 ms was chosen. Writes got 15%, since a checkout is worth more than a page, although goodput counts only reads.
The wrong guess was that the constants explained the loss. Two other causes were found, and their fixes were not timed apart:

- Writes borrowed the slots that were kept free for new pages. 72% of the offered writes were served, and 28% of the reads.
- The monitor that finds disconnected clients polled every queued socket ten times a second. That was 8% of the gateway's CPU, in bursts of 9 ms.

**Not solved.** In those runs the load returned to the peak rate itself. With retries and cached data, refusals then lasted beyond the 4 s that were observed in two runs of three.
That rate leaves no capacity for the backlog, and the gateway cannot tell it from 5,000 busy connections. The scenario now returns to three quarters of the peak rate.

### Results

[The manual](../../docs/performance.md#overload) has the method. 923b2079 ran at the same time on four other cores, with cached data and overloads of 15 s.
Its search found a peak rate of only 5,900 reads/s, so it was offered 24,000 where the new version was offered 36,000.

| 923b2079 | Goodput | Refusals afterwards |
| --- | --- | --- |
| Four times the peak rate | 9,078, 10,453, 10,214 | Under 1 s |
| The same with retries | 94, 77, 20 | All 4 s that were observed |
| 5,000 busy connections | 2, 3, 1 | |

Without retries, that is more than the new version's 8,550 to 8,970, at the lower offered rate. The two were not compared at one rate.
Its refusals took 59 to 94 ms at p99. Its hot-row scenario ended when a writer was refused.

The three low runs from disk are not explained. The shared disk is the suspect, since a run at the peak rate itself also fell to 990 reads/s.

2,000 writers of one row cost about 1.1 cores in the gateway, the leader and meta, since each waiter repeats its request and its report.
On two cores of a busy machine, nothing was refused, but 8, 7 and 5 of 20 seconds were degraded, and 17 from disk against 4 without the writers.

Without overload, a slot takes 50 ns on one core, and 140 ns per statement with four cores doing nothing else (`BenchmarkSlotWithoutOverload`, one run).

### On a wide fleet

A one-core store on a virtual machine needs 2 to 8 ms without a queue of pages. After one slowdown the limit therefore kept falling, and the throughput under it became the new capacity:
[three gateways](../measurements/sale-rehearsal.md) served 4,655 of 12,000 reads/s. The targets now grow with the part of a page's latency that is not queueing. The same cluster then served 7,985,
together with later decisions of commits. Deriving the target from the delay before the episode was not built, since a gateway just below `--max-active-queries` would learn its own queue.

## The first controller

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

### A lower floor

On 12 cores a quarter of the limit is 384 queries, at which 30 to 55% of the admitted reads missed their latency limit. The floor is
now an eighth, and the concurrency stops rising at 1.25 times the floor's latency instead of 1.4. The two were not measured apart.

12 stores, 1 million orders, 70,000 reads/s offered over 4,096 connections, three alternated runs of 3 s. The host withheld 2 to 4 cores,
and the second row was also a [profile-guided build](../measurements/cached-cost.md#what-did-not-help), which gains at most a few percent.

| Rule | Reads/s answered | Goodput | p99 of a refusal, ms |
| --- | --- | --- | --- |
| A quarter, 1.4 | 21,900, 20,800, 28,000 | 12,800, 9,100, 20,000 | 72, 37, 54 |
| An eighth, 1.25 (chosen) | 20,100, 24,300, 23,100 | 17,900, 21,900, 22,000 | 14, 12, 23 |

On a quiet host, `ordex bench overload` then gave 0.81, 0.99 and 0.96 of the goodput at the peak rate. The goodput under overload
was nearly constant, at 33,300 to 35,100; the peak rate that the search found was not.

### From disk

With data five times the memory, the floor of 64 queries is a queue of 30 ms at the device. `ordex bench disk-overload` gave a goodput of 503, 401 and 238 reads/s
at twice the peak rate, against 1,608, 1,502 and 1,420 at that rate. A lower fixed floor would starve a fleet, whose queries wait for 50 ms without queueing.
So the floor now sinks only while the mean latency is above 9 ms and 80% of the throughput remains.

That gave 1,369, 1,231 and 391 against 1,228, 634 and 1,134. The warm-up was also 3 s instead of 1, which excludes the half second of detection, so the
two series overstate the gain. In the third run the search found a low peak rate, and twice that was presumably so little above the capacity that the queue
spent most of the run below the limit. Such a standing queue is still not detected.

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
