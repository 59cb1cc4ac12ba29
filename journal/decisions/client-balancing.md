# Moving clients off a slow gateway

## Problem

On 300 machines the p99 of a gateway followed its steal time, from 43 to 108 ms, and the disturbed machines changed from minute to
minute ([fleet](../measurements/fleet.md#the-second-300-store-fleet)). Nothing inside a gateway removes that tail.

## The signal

| Option | Verdict |
| --- | --- |
| Open connections alone | Pools keep theirs, whatever the latency. |
| CPU use | A starved gateway uses less. |
| Latency of statements | It depends on the clients: one report would empty a healthy gateway. |
| Latency of a fixed probe: a timer and a snapshot call (chosen) | It sees load, steal and a congested link. A slow meta lowers all weights alike. |

Only the last was built. The weight is the square of 10 ms / (10 ms + latency), so that 25 ms against 5 gives a fifth of the share. In the
test, HAProxy gives a gateway that is stopped most of the time at most 4 of 20 new connections.

## The driver

A balancer moves connections, and a pool can move single requests. With `--balance`, a worker has connections to two gateways and
prefers the first until it is 1.2 times slower, because the second may cost a network hop.

30 stores and 3 gateways on one machine, 6,000 reads/s, one gateway stopped for 20 ms of every 40, three times for 4 s:

| Driver | Extra late reads, in seconds of traffic |
| --- | --- |
| Fixed gateway | 0, 0.003, 0.103 |
| `--balance` | 0, 0, 0; `newest` kept a p99 of 10 ms |

It is off by default, since it doubles the connections and hides a slow gateway from the result.
