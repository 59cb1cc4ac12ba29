# From 30 machines to 300

The current figures and the machines are in `docs/capacity.md`. Unless stated, each number here is one run of `peak`, and
latencies are those of `newest`. The machines are noisy, so only large differences count.

The published runs used commit `c587c69` on 300 stores, `b7bf9c9` on 30 and `4a20a3c` on 3. The first 300-store fleet ran
`c854c2f` with 9 gateways, at a p50 of 43 ms and a p99 of 124 ms. The next three sections are from that time.

## What broke, in order

| Symptom | First guess | Cause | Fix and its effect |
| --- | --- | --- | --- |
| The schema was not ready after 50 s | Slow range creation in meta | CREATE INDEX scanned the empty table one range per round trip | Parallel span reads ([executor](../decisions/executor.md)) |
| 30 stores, 101 million rows: 1,400 of 6,000 reads/s, with latencies of seconds | Page faults (19 µs each here) and compaction on one thread. More threads and a smaller cache gave p50 20 ms, but only at 1,500 reads/s. | Minutes after the load, 5,000 COPY transactions were unresolved. Each resolution scanned the whole interval between its lowest and highest key. | Resolve from the prepares, and pace background work ([intents](../decisions/intents.md)): 6,000 reads/s at p99 37 ms, and the load went from 470,000 to 750,000 rows/s |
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
frames a second whatever the load. A relay tier, in which each gateway owns a third of its zone's stores, looked like the next
step. The measurements [below](#what-the-network-costs) ruled it out.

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

## What the network costs

A throwaway program sent frames from one machine to 100 connections on 50 idle one-core machines. The figures are the
slowest of 50 random replies, p50 / p99 in ms, in one 3 s run on each of two 8-core and two 2-core senders.

| Frames | 8 cores | 2 cores |
| --- | --- | --- |
| One, 200 bytes | 1.9 / 2.6, 2.4 / 3.5 | 1.9 / 8, 2.3 / 4.6 |
| 100 at once every 8 ms, 4,000-byte replies | 6.7 / 15, 7.6 / 19 | 43 / 90, 19 / 60 |
| The same in 8 parts | 4.0 / 11, 4.8 / 27 | 46 / 85, 31 / 70 |
| 100 every 6 ms in 6 parts, 3,000 bytes | 17 / 25, 14 / 29 | 66 / 135, 73 / 388 |
| 33 at once every 4 ms, 6,000 bytes | 3.7 / 8, 3.8 / 9 | 13 / 36, 4.3 / 15 |

An exchange costs the tunnel about 35 µs plus 3.5 µs per KB, and it saturates near 16,000 a second. Small gateway machines
are throttled by their host long before that, so many small gateways are no way out.

The same costs rule out the relay, on paper. With three gateways per zone it cuts a gateway's frames from 10,000 to 7,400 a
second, but more than doubles the bytes through its tunnel: 0.6 core against 0.5. Every query would also depend on all the
gateway machines of its zone, of which one is usually disturbed.

## A one-third model

99 one-core stores at 20,000 reads/s, with gateways patched to read from all zones, put the fleet's load on each machine for a
third of the price. Gateways recorded where each query waited, and changed their policy every 6 s, so each policy got two
turns in a run. Latencies are those of two-stage queries inside the gateway, p50 / p99 in ms.

| Policy | 3 gateways, 70 stores each | 6 gateways, 97 stores each |
| --- | --- | --- |
| All stores at once, at the old ceiling of 12,500 writes/s | 24 / 84 | |
| All at once, at a fixed interval | 29 / 49 at 12 ms | 25 / 56 at 10 ms |
| All at once, when 90% of the previous flush has answered | 24 / 52 | 22 / 53 |
| A quarter of the stores at a time | 21 / 54 | 23 / 49 |
| The same every 3.5 ms, with single requests first | | 22 / 46 |

- The old ceiling was above what a slower machine carries: its slow queries spent 41 ms in the network. With the ceiling
  fixed, their largest avoidable part was one late store, 14 to 21 ms.
- Hedging those stragglers took whole bursts from 24 / 62 to 23 / 50, and quarters from 23 / 52 to 23 / 50.
- Reads almost never waited for a log position, and status calls for intents added under 0.2 ms on average.
- No gain: lowering the priority of the gateway and the driver, pinning them to separate cores, and pacing writes at 20 ms.
- Two mistakes cost an eighth of the machine time. A garbage collector setting meant for the gateways reached the stores, which
  ran out of memory during the load. And one trial policy did not send the snapshot call when no read was queued.

The result is the [rotation](../decisions/pacing.md#wide-clusters).

## The second 300-store fleet

It started with 21 gateways. This is the share of reads over their limit in each policy's two turns of 5 s, at 60,000 reads/s,
minutes after the load. The second turn is the later one, with warmer stores.

| Policy | All 21 gateways | The 12 fastest |
| --- | --- | --- |
| All stores at once at the old ceiling, without straggler hedges | 17.7%, 14.1% | 4.0%, 1.8% |
| Rotation, as released | 5.5%, 4.5% | 0.10%, 1.4% |
| The same with `GOGC=400` | 3.0%, 2.1% | 0.05%, 0.05% |
| Without straggler hedges | 3.8%, 2.3% | 0.21%, 0.07% |
| Without priority for narrow batches (p50 is 2 to 4 ms higher) | 5.1%, 2.4% | 0.48%, 0.08% |
| 80 µs per write and not 100 | 5.2%, 2.7% | 0.19%, 0.04% |
| 125 µs per write | 3.3%, 1.9% | 0.11%, 0.09% |

The rotation is the gain. The other differences are within the noise, so straggler hedges rest on the model's figures. The 1.4%
is probably a collection on every gateway at once, caused by the switch back from `GOGC=400`. One collection makes about 260 reads
of a gateway late. Commit `75b47a6` made 400 the default, and the next removed it: at 100 a gateway collects about every
90 s, which is under 0.1% of its reads, and 400 lets it take 2 GB more.

The p99 of a gateway followed its steal time: 43 to 50 ms below 7% of a core, and 83 to 108 ms above 50%. Seven machines were
dropped for that reason. That did not help for long, since other machines became the disturbed ones, in each of three later
attempts. The remedy that was not tried is a balancer that sends clients to the gateways with the fewest open queries. Here
it would add the clients' packets to the tunnels.

Not explained:

- For about three minutes of the fault run, all gateways had a late second together every 5 to 10 s. A later trace of the
  meta leader showed no pause over 7 ms, and by then the pattern was gone.

During the load, writes to a few copysets failed with "no leader", one copyset at a time. The code of that version shows a
path that needs no lost leader: a store whose compactions were behind refused bulk writes with the code for "not the leader",
and the gateway gave up at its timeout. All groups of a copyset share one leader, and skew, such as the largest seller's
3 million entries in one range, overloads one. The fleet's logs are gone, so this is inferred. Overload is now a reply of its own.

The log of the fault run's writes was checked only after later runs had updated the same orders, so that check failed on
updated orders and shows nothing. Durability at this scale rests on the driver's checks during the run and on the first fleet's power loss.

## The control plane with one thousand stores

One run without TLS, of a build older than cdcf252, on eleven 8-core
virtual machines on an overlay network. Nine machines held up to 112 stores each
(`--cache-size 32MiB --log-segment-size 1MiB --gomaxprocs 2`), one held the five meta members, and one held two gateways
and the driver. The shop had 2 million orders in 189,000 ranges. Every answer was verified, and none was wrong or an error.

| Event | Measured |
| --- | --- |
| Start of all processes until 4,000 groups have three replicas | 6 s |
| Load of 8.1 million rows, with `workload init` | 49 s |
| `admin split` of `line_items` from about 90,000 to 301,000 ranges | 3 s |
| 10 stores of one zone killed, during `peak` at 400 reads/s | No change in latency. 120 groups were under-replicated for 22 s, of which 20 s are `--repair-delay`. |
| Meta leader killed, during `peak` at 400 reads/s | The slowest read took 241 ms. |

| Process | Idle: CPU, share of a core | RSS | `peak` at 3,000 reads/s: CPU |
| --- | --- | --- | --- |
| Store, mean | 0.5 to 0.9% | 35 MiB empty, 48 MiB loaded | 1.2 to 1.9% |
| Meta leader | 20 to 31%; 24% with 400,000 ranges | 87 MiB empty, 270 MiB with 400,000 ranges | 45% |
| Meta follower | 0.6% | 110 MiB with 400,000 ranges | 5 to 9% |
| Gateway | 0.8% | 200 MiB with 400,000 ranges | 140% each |

The leader's idle work is 1,000 heartbeats a second. [Commits](../../docs/internals/commits.md#limits-of-meta) has its ceilings for
commits and snapshots.

This layout tests only the control plane: the packets of 112 stores share one machine, so it misses the latency limits.
