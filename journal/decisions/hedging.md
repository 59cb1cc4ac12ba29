# Hedging and slow stores

## Problem

A page touches many stores, so one paused store would delay nearly every page. Hedging must hide that without doubling the load of a
cluster that is merely busy.

[The present rules](read-cover.md) grew out of those below.

## Design

One monitor goroutine scans the connections every 3 ms; there is no timer per request. Ordinary hedges share a budget of 5% of requests. A
store that falls silent would empty any budget at once, so its requests are exempt, and it gets no new ones until it answers three probes in time.

## What failed

- **Delay = 4 x the lower quartile of the stores' mean latencies.** The aim was to ignore a slow zone. On an overloaded machine the
  fastest stores were the unused ones of other zones, which answered only probes. The delay stayed at its minimum, busy stores looked silent, and
  reads moved to cold replicas. The delay now follows the 90th percentile of all replies, by a bounded step per tick.

  | `newest`, overloaded machine, one run each | Hedges per query | Stores avoided in 4 s | CPU µs per query |
  | --- | --: | --: | --: |
  | Lower quartile of stores | 1.02 | 132 | 514 |
  | 90th percentile of replies | 0.00 | 0 | 429 |
  | No hedging | 0 | 0 | 421, 440 |

- **Selective scans were hedged.** A request that examines thousands of keys takes 10 ms and returns few bytes; 21 of 29 batches were sent twice. After
  4,000 examined keys, a query's spans now count as bulk traffic.

## Result

`peak` on 12 stores without the hot cache, with one store paused, delayed by 100 ms, cut off in either direction, and killed, for 4 s each.
Four runs with a per-second record, at 2,000 or 3,000 reads/s, had no error and no wrong answer. Degraded seconds could not be judged on the shared machine,
which had some between the faults too. In the run at 2,000 reads/s they were 3, 3, 1, 1 and 0 in that order. Writes to the store's groups waited up to 1.3 s for elections.

## Limit

The delay is three times the 90th percentile, and a lower factor failed: when the gateway's own link is slow, every store
looks slow ([fleet](../measurements/fleet.md#attempts-on-the-remaining-tail)). A flush to 8 or more stores gives a better reference, since
its writes share that link. A request that takes twice as long as three quarters of its flush is hedged, and its store is not
avoided for that. With fewer stores per flush, a store that is slower than the others but within the delay is neither hedged nor avoided.

That rule for stragglers was later removed: on 300 machines its gain was within the noise.

## Amplification

100 clients that each counted `ILIKE` matches in 50 MB all failed with 58000. Requests were resent after 5 s in a queue, stores
finished the abandoned copies, and every store that counted as slow was exempt from the budget. Now only a silent connection is
exempt or fails, bulk reads are not hedged while their store answers, and abandoned requests are cancelled. All 100 then
finish in 2.7 s, with 15 hedges among 516 requests; the stores' new read service has a part in that time. On an overloaded machine
with 300 stores, this change alone took hedges from 1.21 per query to 0.05.

A refused request that the budget does not cover waits for a backoff, not for a token. Only new requests earn tokens, so a fixed
set of clients that all waited for one would stop.

## Slow start

A restarted store used to get all its reads after three probes, which show neither a cold cache nor a busy disk, and the fleet's
p99 rose from 170 to over 400 ms. It now regains its groups in eighths. With 30 stores on one machine, three kills and three
pauses made no read late. That was not run with the old rule.

The first version put every store that had been silent for one hedge delay through slow start. On shared machines that happened 25
times a second among 90 stores, so by arithmetic about a quarter of them were always recovering, and each sent its groups to
several stores in other zones. A silence under 100 ms now ends with the next reply.

## A lost zone

Each gateway chose its second zone by a hash, which splits four gateways evenly only 3 times in 8. Dividing the groups between both
zones is even, but doubles the stores of a rotation. So gateways draw consecutive numbers per zone from meta and alternate, and only a
small cluster divides by group. This is tested on route tables and was not measured on machines.

## A stalled gateway

On machines whose hosts withheld cores, the worst gateway lost requests while a transport-only prototype lost none, and reads left their zone.
In `internal/testing/fleetmodel`, stalling the gateway's link shows the second effect. The rule that blamed one store per hedge delay had four gaps:

1. A silent store that was not blamed counted as one that answers others, so all its requests were hedged after four delays.
2. A store that was blamed without evidence was suspended for 3 s once the stall had lasted 100 ms.
3. One store per delay is half of a small zone in 150 ms. Now one is blamed each time the silence has doubled.
4. The backlog is answered in any order, so its first reply was evidence against all other stores.

Simulated: one gateway, 96 stores of which 32 are in its zone, 1,500 queries/s, 80 µs per key, two runs of 6 s.

| The link | Rules | Stores in the rotation | Keys read in other zones, % | Page p99, ms |
| --- | --- | --- | --- | --- |
| Is healthy | Old | 32, 32 | 1, 1 | 30, 32 |
| | New | 32, 32 | 1, 1 | 31, 32 |
| Stalls for 40 of every 120 ms | Old | 37, 36 | 4, 4 | 76, 80 |
| | New | 33, 34 | 2, 2 | 77, 77 |
| Stalls for 150 of every 450 ms | Old | 67, 72 | 27, 28 | 222, 222 |
| | New, without the third | 48, 40 | 15, 11 | 221, 220 |
| | New | 41, 38 | 11, 10 | 215, 220 |
| Is 4 times slower | Old | 32, 32 | 0, 0 | 171, 184 |
| | New | 32, 32 | 0, 0 | 166, 195 |

With a link 10 times slower, which is saturated, repeated requests per offered query fell from 3.2 and 2.2 to 0.9 and 0.6, and the keys read did not change.
At full size without faults, the second and third simulated seconds had a page p99 of 55 and 49 ms, against 56 and 46.

- The guess was that the first gap explained everything. With stalls of 150 ms at random times, one run each, the rotation stayed at 64 to 67 stores
  with the first, the first two and the first three repairs.
- Hedging only requests that a later one has overtaken was dropped. A zone's only store, if it is slow but answers in order, would never be hedged.
- The narrower rotation did not lower the latency in the model, where the gateway's process takes no time. The lost requests were not reproduced, so
  it is unknown whether these rules prevent them.
- Not built: `gatewayWindow` is 56 stores, so it never acts in a zone of 32. A window that counts frames would shorten the queue in a slow link,
  but must tell that queue from stores that wait for their disks.
