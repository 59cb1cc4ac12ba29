# From 30 machines to 300

The current figures and the machines are in `docs/capacity.md`. Unless stated, each number here is one run of `peak`, and
latencies are those of `newest`. The machines are noisy, so only large differences count.

The published 300-store runs used commit `c854c2f`, the 30-store faults `d36c924`, and the 30-store rates `364e41e` on the
stores. `c854c2f` still had the cache-warming race that the [independent check](independent-check.md) found; the driver's
checks met no wrong answer.

## What broke, in order

| Symptom | First guess | Cause | Fix and its effect |
| --- | --- | --- | --- |
| The schema was not ready after 50 s | Slow range creation in meta | CREATE INDEX scanned the empty table one range per round trip | Parallel span reads ([executor](executor.md)) |
| 30 stores, 101 million rows: 1,400 of 6,000 reads/s, with latencies of seconds | Page faults (19 µs each here) and compaction on one thread. More threads and a smaller cache gave p50 20 ms, but only at 1,500 reads/s. | Minutes after the load, 5,000 COPY transactions were unresolved. Each resolution scanned the whole interval between its lowest and highest key. | Resolve from the prepares, and pace background work ([intents](intents.md)): 6,000 reads/s at p99 37 ms, and the load went from 470,000 to 750,000 rows/s |
| 300 stores: 36,000 reads/s at most, with drivers on their own machines | Gateway tunnels saturated by the client traffic | Partly right | Drivers moved onto the gateway machines: 58,000 reads/s, but p50 220 ms. The published runs therefore leave out the client's network hop. |
| p50 220 ms with the median store at 16% CPU | Too many packets; intervals of 12 and 16 ms changed nothing | EXPLAIN ANALYZE under load showed two hedges and 100 to 700 ms on one page in five: all three replicas of one group were slow. That was the group of the ascending order IDs. Its stores deferred 4,000 reads a second, each with its own goroutine, cursor and socket write. | Defer a burst's reads together: those followers went from 2,300 to 2,600 writes a second to 630 to 1,000, and the fleet held 60,000 reads/s at p50 37, p99 107 ms. Background cache warming was deployed in the same step. |
| A restarted gateway needed 15 s to catch up | The thread controller | Page faults inside the hot cache's global insert lock | The lock was removed: a few seconds |

The lesson of the fourth row: at this width every query touches about 40% of a zone's stores, so one hot group is
everybody's tail, and a hedge cannot escape it because its replicas are equally hot.

## Attempts on the remaining tail

| Change, 300 stores | Result | Default, for comparison |
| --- | --- | --- |
| Pacing at 12 ms, 60,000 reads/s | p99 over all reads 125 to 140 ms once settled | 105 to 205 ms |
| Pacing at 16 ms | 120 to 140 ms | |
| 12 ms, without the hot cache, writes paced at 20 ms | 170 to 460 ms; 3.8 million store requests a second against 2.3 | |
| Hedge at 1.5 times the p90 and not 3 times, 60,000 reads/s | p50 46, p99 145 ms | 37, 107 ms |
| The same at 30,000 reads/s | 640 store avoidances a second, and up to 137 stores avoided at once | 11 a second |

A longer interval trades tunnel queueing for waiting, with no net gain. Earlier hedges fail because the delay is in the
gateway's own tunnel, so healthy stores look slow. The hedge factor stays at 3.

The limit is the number of stores that one gateway talks to: from 5,000 reads/s on, the nine gateways write about 100,000
frames a second whatever the load. A relay tier, in which each gateway owns a third of its zone's stores, would cut
that by three at the price of one more hop. It was not built, and is the next thing to try.

## Each option alone, on 30 stores

6,000 reads/s on 101 million rows, three gateways, remote drivers. The four settings ran in turn, three times, for 15 s
each. The stores' caches were still filling, which lowers CPU from run to run, so compare within a column position.

| Setting | p50 ms | p99 ms | Gateway cores | Store cores | Socket writes for reads, per query |
| --- | --- | --- | --- | --- | --: |
| Default | 16.0, 14.3, 14.4 | 35, 28, 32 | 3.2, 2.9, 3.0 | 6.5, 5.0, 4.2 | 1.2 |
| No pacing | 15.2, 14.4, 16.2 | 50, 32, 36 | 4.0, 3.8, 3.8 | 6.9, 5.5, 4.7 | 9.6 |
| No hot cache (64 MiB then) | 17.0, 14.9, 14.8 | 39, 30, 28 | 3.3, 2.9, 2.9 | 6.0, 4.7, 4.0 | 1.2 |
| No reads before the snapshot | 19.0, 20.3, 20.4 | 42, 39, 34 | 3.1, 2.8, 2.9 | 5.3, 4.3, 3.8 | 1.2 |

Pacing saves a fifth of the gateway's CPU at no cost in latency. Starting before the snapshot saves 3 to 6 ms. The small
hot cache removed 18% of store requests and no measurable CPU.
