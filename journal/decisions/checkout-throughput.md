# Checkouts on many cores

## Problem

After [the commit's rounds](commit-rounds.md), 512 clients on 32 cores reached 9,300 checkouts a second while 18 cores idled. The target was 15,000.
Earlier runs had ranged from 1,700 to 9,700.

## The spread

Five runs on a quiet host gave 8,350 to 8,670 over 8 s. The rest has two causes. pgbench takes 1.5 s to connect and prepare, which short runs
include. And the host of the virtual machine matters: of two runs with 1,024 clients, the one whose CPUs waited 27 s for the host's gave 8,230, and the one with 10 s 9,260.

## Roofline

A checkout makes six lock calls and three prepares on three groups, and costs about 1.2 ms of CPU, plus 0.2 in pgbench. So 32 cores allow 23,000 a second.
A group serves its calls in 40 to 60 µs per checkout and applies it in 35 to 40, each on one goroutine, which allows 17,000. Most of that time is cache misses:
a search of the memtable takes 10 to 15 µs.

## Bottlenecks, in the order found

Each row is what a profile showed. Changes were timed in sets, on the quiet machine with 512 clients, because one run takes minutes.

| Finding | Change | Steady checkouts a second |
| --- | --- | --: |
| | | 9,300 |
| On average 8 goroutines waited for the lock tables' mutexes, and 1.7 for the gateway's queue of decisions | One worker per group; encoding outside that queue's mutex | |
| Seeks in the delta were half of a lock call | A cache of the newest versions of locked keys | 11,800 |
| Sessions spent 7.5% of their waits on the sequence. A block that lasted over 100 ms was followed by one value, and eleven doublings | Blocks sized by the rate | |
| A timer for each call, and a yield for each flush, woke threads | Shared timeouts; a lone writer does not yield | |
| A commit's first prepare started a round without the others: 5.65 fsyncs for a lone checkout | The Raft loop wakes after the burst: 5.26 | 12,500 |
| The [adaptive thread count](processors.md) keeps each process 72 to 85% busy, and writes arrive in waves | Three threads per busy core under bursts of writes | |
| The rate fell after ten seconds, when the filter of the newest extent was saturated | Four more levels | |
| A commit waited 7.8 ms for a call to meta of 3.6 ms | Large batches overlap | 11,000, on a contended host |

Measured alone:

| Change | Load | Without | With |
| --- | --- | --: | --: |
| Zeros ahead of the log, so that a sync writes no metadata | A synced write of 3 kB on a busy machine, median | 345 µs | 204 µs |
| Huge pages for Go's heap, and in this run also for C's | 128 clients on 5 quiet cores, one run | 4,290/s, 901 µs | 5,200/s, 721 µs |

## Wrong guesses and failures

- **The spare threads were expected to reach the target, and their gain is unproven.** One pair on a busy machine gave 10,300 against 8,300, with unequal fsync times.
  On the quiet one the gateway's CPU rose from 630 to 770 µs, but the CPUs waited 34 to 59 s for the host's, against 3 s before. `--fixed-threads` lost 14% with 16 clients on five cores.
- **The sequence's lock was expected to limit inserts** to 30,000 a second. They did not change without it.
- **Sharding the shared timeout's channel** gained nothing. Its 7% of the profile was the block profiler's own cost.
- **Nine stores and three gateways** gained only 7%, since a table's newest rows are still in one group.
- **`--zone-round-trip 2ms` added more than that.** Go's timers are up to a millisecond late in an idle process. The proxy now sleeps in the kernel, so earlier figures are not comparable.
- **Not tried: omitting a statement's snapshot call.** It is 7 of the 16 messages between nodes at 16 clients, but a deposed leader's row count would then violate P1.
- **Not tried: generated Protocol Buffers code.** Encoding is 6 to 9% of each profile.

## Left

[The figures](../../docs/performance.md#checkouts) miss 15,000 a second, and twice PostgreSQL's latency with one client. With 1,024 clients (11,100 a second; 11,900 with six stores and two gateways),
the two statements that lock products take twice as long as the others, which points to that group's worker. Autocommit writes still cost more CPU than in 923b2079: their rounds
are smaller, a sync beside the loop wakes more threads, and an update now locks before it prepares.

## Unique index builds

A deferred insert was checked again at its commit, and could then meet an entry that the build had attached. The first fix prepared such writes at once,
and builds stopped ending. That had another cause: an update that got no row with its lock restarted at a tentative snapshot. Its predecessor's commit outdated
that, and the second restart released the lock. The starved transactions kept their table locks. Restarts now wait for their snapshot.

The second check is removed. The grant proves the first, and the build's validation counts the rows as it does for any earlier intent.
