# Keeping a gateway's rotation near one zone

## Problem

At [full size](../measurements/full-size.md), `newest` took 50 ms at p50 and 88 at p99, against 23 and 48 for a prototype. A request waited 19 ms for its write.
The median store was about 80% busy, half of it with exchanges. Every way around a slow store added exchanges: shed shares and hedges
put most of the other zones' stores into each rotation, and the slow store kept all its own.

## Method

One full-size run was left, so the design comes from two queueing models with the same costs. **Figures are simulated unless a section says otherwise.**
`internal/testing/fleetmodel` runs the real read path, at 20 s of CPU per simulated second. A throwaway copy of the policy ran 50 times faster and gave the tables,
each row from one run of 4 to 6 s.

| Cost | Value | Fitted to |
| --- | --- | --- |
| A key on the median store | 41 µs | Busy time at 30,000, 60,000 and 80,000 reads/s, and saturation at 0.72 busy cores |
| A frame | 220 µs, and 250 more on an idle store | The same, and the prototype's 390 µs |
| Speed of a store | Log-normal, σ 0.18 | Busy time per key |
| Stalls | 9 per busy second, of 3 ms on average; every eighth takes four times as long | The stores' service times |
| The gateway's link | 24 µs a frame and 4 ns a byte, with stalls | Saturation near 16,000 exchanges a second |

| Old policy, p50 / p99 in ms | Page: measured | Model | Round trip: measured | Model |
| --- | --- | --- | --- | --- |
| 30,000 reads/s | 29 / 48 | 21 / 42 | 5 / 15 | 3.5 / 14 |
| 60,000 reads/s | 50 / 88 | 42 / 123 | 5.3 / 25 | 5.0 / 31 |

The old code itself gave 21 / 37 at 30,000 reads/s in the model and collapsed near 48,000. On machines it collapsed near 55,000 in one run and 72,000 in
the next. So the model is too hard on overloaded stores, which in it neither refuse nor cancel anything.

## Each change alone

60,000 reads/s on 12 gateways. The base has one unanswered write per store, rerouting, hedges for 1% of the exchanges, two copysets per store,
100 µs per write and no priority for first stages. Differences under 2 ms are noise.

| Change to the base | p50 | p99, median gateway | Kept |
| --- | --: | --: | --- |
| None | 30.9 | 50.3 | |
| Any number of unanswered writes per store | 511 | 1,068 | |
| Staged requests still go to a silent store | 118 | 293 | |
| No hedges | 36.2 | 196 | |
| Hedges for 0.3%; for 2.5% | 31.0; 32.4 | 51.0; 57.1 | |
| Hedges wait for their turn | 32.2 | 55.9 | |
| A stall of the gateway's link counts against the stores | 30.9 | 52.9 | |
| First stages go ahead by 12 ms | 28.9 | 48.0 | Yes |
| A flush every 1 ms, not 2 | 30.6 | 47.9 | Yes |
| 80 µs per write; 60 | 28.5; 28.4 | 47.5; 50.4 | 80 |
| Four copysets per store, as meta places them | 32.4 | 50.8 | Yes |
| Nine gateways | 33.3 | 55.0 | |

The first two rows are the design. A store's backlog is then in the gateway, where it costs no exchange and can be withdrawn.
With the real code, 12 gateways reach 28 / 49 ms, and 75 for `history`. Each reads about 105 stores.

## On machines

Measured: one 8-core gateway and 300 stores, ten to a one-core machine, at 4,000 reads/s. Each figure is one run of 12 s from a cold start of the gateway.

| Policy | `newest` p50, ms | p99 |
| --- | --: | --: |
| Old | 31.5 | 90 |
| New, with up to 56 late stores | 24.7 | 68 |
| 48; 110 | 26.1; 27.0 | 74; 68 |

Later runs at 5,000 reads/s followed the gateway's steal time more than their settings. Round trips were 3 ms at p50 and 22 at p99, so stalls mattered more than in
the model, and load less. Fitted to that, the model prefers hedging 3% of the requests (p99 41 ms) to 1.2% (46), which costs saturated stores 3 ms. A delay of at least three
times the median store's latency separates the two cases: 42 ms with stalls, and 46 against 47 under load.

## Wrong guesses

- **Few copysets looked necessary**, since one slow store then has one or two substitutes and not four. With one copyset per store the model collapsed:
  some of the 100 triples are slow throughout, and load cannot leave a triple. Two gained 1.5 ms at p50, and lost 11 ms at p99 when speeds differed more (σ 0.25).
  Placement is unchanged.
- **Stores would report their load**, and gateways would compute covers from it. That gave 29.0 / 49.3 ms at σ 0.25. Suspending a store for a random
  time, by the gateway's own measurement, gives 28.9 / 49.8 without a protocol. No shedding at all gives 30.8 / 52.7, since rerouting already moves load.
- **A budget per gateway looked sufficient.** With keys 15% dearer, the real code spent nearly all of it among twelve saturated stores that share their groups, and
  pages took 101 / 246 ms. Hedging only after three times a store's own latency, but rerouting as before, gave 34 / 58. That rule is not in the tables.
- **A low threshold for a slow store.** At 1.25 times the median, a gateway read 153 stores and p99 rose from 51 to 67 ms. At σ 0.3, 1.6 times gave 138 stores and 1.9 times 118, at equal latency.
- **The duration of the system call** was the unit of the old controller. It is 7 µs behind a tunnel whose exchange costs 60, so it is no longer measured.
- Letting prepares share the frames of reads was not built. A third of the leaders are in the gateway's zone, so it would save under 2% of its writes.

## A lost zone

The gateways of the zone move within four hedge delays. What follows is a matter of capacity, since 200 stores get the keys of 300.
The real code on 12 gateways, in one cut of 3 s each:

| Cost of a key, µs | Late reads | Page p50 / p99, ms |
| --: | --: | --- |
| 41 | All, until 2 s after the cut | 256 / 389 |
| 30 | 6% | 33 / 62 |

The first version counted a rerouted request as an attempt. When both remaining replicas stalled, the lost store was then the only untried one, and
over 1% of a second's pages were ones that had waited for the zone to return. Only the real code at full size showed that. The first repair, which sent
such requests to the stalled stores at once, made the fleet collapse for good. Now they wait, and are offered to the other replicas every 50 ms.

In the test with 96 stores and enough capacity, two seconds without a zone cost the old code 0.87 s of traffic, and cost the new 0.04. Its frames are small, so it matters there
how many late requests stop the writes to a store: 0.12 s with eight, 0.04 with four, 0.03 with two.

## 300 stores on one machine

Measured: `peak` at 5,000 reads/s on 32 otherwise idle cores, 400,000 orders, no hot cache, runs of 6 to 8 s. Cores are those of all servers.

| Version | Writes a second | `newest` p50 | p99 | `seller_page` p99 | Cores |
| --- | --: | --: | --- | --- | --- |
| `cdcf252` | 8,500 | 23 | 43, 43, 43 | 84, 83, 86 | 6.3, 6.1, 6.4 |
| 40 µs per write | 25,000 | 7 | 13, 11 | 27, 26 | 9.5, 8.4 |
| **60 µs** | 16,800 | 10 | 17, 22, 17 | 41, 38, 38 | 7.2, 7.6, 7.2 |
| 80 µs | 12,400 | 14 | 18, 19, 20 | 53, 52, 55 | 7.0, 6.7, 6.4 |
| 110 µs | 9,100 | 19 | 34, 23, 26 | 73, 72, 72 | 7.0, 5.9, 6.1 |

- The first run after each import had a p99 of 63 to 92 ms at any setting, and is not in the table.
- In the last two rows, the second and third runs had one thread per store, which saved 0.3 to 0.5 cores.
- Half of the CPU of `cdcf252` is out of the dispatcher's reach. The idle cluster takes 1.4 cores, replication of 250 transactions a second 1.3 more,
  and the gateway 1.9. All exchanges together cost about 2.

An hour of other changes later, three runs of 20 s, each right after its import, **missed 20 ms**: `newest` had a p99 of 24, 23 and 24 ms and the joins at most 44, on 7.5, 7.1 and 7.2 cores.
`cdcf252` had 43, 41 and 41 ms on 6.1 to 6.4. Stores now fell silent for 8 ms about 15 times a second, against 0 to 2 in the good runs above, and the idle cluster took 1.8 cores.
A profile of 96 stores showed no cause.

Faults on that cluster, in two runs without an error. Late reads are in seconds' worth of traffic, with nothing subtracted.

| Fault | Window, s | Late reads |
| --- | --: | --- |
| None | 6 | 0.27, 0.16 |
| A store is paused for 3 s | 9 | 0.27, 0.20 |
| A store is killed, and restarts after 3 s | 10 | 0.22, 0.25 |
| The meta leader is killed | 6 | 0.46, 0.42 |
| The stores and meta members of the gateway's zone are paused for 15 s | 24 | 1.86, 0.57 |
