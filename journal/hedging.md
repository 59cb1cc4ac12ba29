# Hedging and slow stores

## Problem

A page touches many stores, so one paused store would delay nearly every page. Hedging must hide that without doubling the load of a
cluster that is merely busy.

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
looks slow ([fleet](fleet.md#attempts-on-the-remaining-tail)). A flush to 8 or more stores gives a better reference, since
its writes share that link. A request that takes twice as long as three quarters of its flush is hedged, and its store is not
avoided for that. With fewer stores per flush, a store that is slower than the others but within the delay is neither hedged nor avoided.
