# Confirming a snapshot with one round trip

## Problem

Every batch of queries pays for one snapshot call, and a majority of meta must confirm it (I1). With Raft's ReadIndex the
call is ten messages in two sequential round trips, and wakes all five members. With one client, meta used 420 to 465 µs
of CPU per query, nearly all of it in waking sleeping processes, not in building the reply.

## Options

1. **ReadIndex at the leader**, shared by concurrent calls. The first version.
2. **Witnesses.** The gateway asks the leader and two followers in parallel. The leader answers at once, with its term and
   the Raft IDs of the voters; each follower answers with its ID and term. If a majority is in the leader's term after the
   query arrived, no successor existed then. This is ReadIndex's proof, with the gateway collecting the answers.
3. **A leader lease.** Not built: it depends on clocks.
4. **Followers serve the snapshots.** Not built. It adds a hop, and helps only if the leader's throughput is the limit.
   The target fleet makes a few thousand calls a second, and the ceilings below are 60,000 and more.

All figures are from a 32-core virtual machine that other jobs kept at a load of 12 to 100. Versions alternated.

One closed-loop client running `newest`, five members and three stores as separate processes, 5 s runs:

| Run | ReadIndex: p50 | meta CPU per query | Witnesses: p50 | meta CPU per query |
| --- | --: | --: | --: | --: |
| 1 | 1.22 ms | 418 µs | 1.02 ms | 145 µs |
| 2 | 1.22 ms | 424 µs | 1.14 ms | 174 µs |
| 3 | 1.40 ms | 465 µs | 1.00 ms | 157 µs |

The gateway sends two more messages per call; its CPU was not measured separately.

`BenchmarkSnapshot`, everything in one process on 8 cores:

| | ReadIndex | Witnesses |
| --- | --- | --- |
| One gateway, µs per call | 250, 279, 241 | 168, 156, 160 |
| 100 gateways, calls per second | 162,000, 152,000, 196,000 | 85,000, 83,000, 92,000 |

## Choice

Witnesses, with ReadIndex as the fallback. They halve the ceiling, since ReadIndex shares one round among all gateways and
witnesses share nothing. But the ceiling is far away, and on a real network the saved round trip is worth more than on loopback.

Waiting for two particular followers is worse than waiting for the fastest two of four when one is paused. So the gateway
falls back to ReadIndex after 10 to 20 ms, and replaces the silent witness. It keeps its witnesses until they fail: retrying
a paused one on a timer would delay a batch each time.

## The reply

Meta encodes each change once, when it applies it, and a reply is a 24-byte header plus a copy of the tail of that buffer.
Comparing per-group versions for each request would have cost time in proportion to the groups. Meta's own state changes
through the same decoder as the gateways' copies, so the two cannot drift apart.

## Failover

A client does not time out and rotate through the members. While a call is overdue it holds a long poll at each, and takes
the highest term that any claims. A slow leader is therefore never abandoned, and a new one is found as soon as it is elected.
With `peak` at 500 reads/s, the slowest `newest` took 586 and 602 ms when the leader was paused (2 degraded seconds each),
and 96 ms when it was killed (1 degraded second).
