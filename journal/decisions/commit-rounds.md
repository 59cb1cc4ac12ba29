# The two rounds of a commit

## Problem

With [deferred writes](deferred-writes.md), a checkout has two replicated rounds and four calls to leaders. Each still waited in
a pacer that was built for eight rounds ([write cost](write-cost.md)), and the Raft loop blocked in its fsync. On 32 cores, one gateway
reached 3,800 checkouts a second while most cores idled.

## Roofline

| A lone checkout on one copyset | Sequential hops | Socket writes, each a wake-up | Fsyncs (sequential) | Round trips between zones |
| --- | --: | --: | --: | --: |
| Six exchanges with the client | 12 | 12 | | |
| Four lock calls, each beside a snapshot call | 8 | 8 + 24 | | 4 |
| Prepare | 4 | 5 | 2 (1) | 1 or 2 |
| Commit, and later the decision | 4 | 6 + 1 | 3 (1) | 1 or 2 |
| Total | 28 | 56 | 5 (2) | 6 to 8 |
| PostgreSQL with two standbys ("pg3") | 14 | 16 or more | 3 (2) | 1 |

At 50 µs a hop and 350 µs an fsync, that is 2.1 ms before any SQL work, against 1.4 for pg3. So 1.5 times its latency is the floor. At 60 µs a wake-up, the
exchanges cost 3.4 ms of CPU. Only the client's twelve cannot be shared: 16 clients in one phase would need 15 writes and 0.3 fsyncs each, and 128 clients 12 and 0.04.
But clients in one phase use one process at a time. Measured, a checkout takes 5.2, 1.8 and about 0.4 fsyncs.

## Method

On a shared machine, alternating runs of one setting differed by a factor of two. So a temporary build switched its setting every 130 ms by the wall clock,
in all processes, and each slot got its transactions and CPU time. Figures are medians over a setting's slots in one run. Four names for the same setting
differed by 7%. "Quiet" is an AMD EPYC virtual machine that ran nothing else, and "busy" one with a load average of 30 to 80. These runs chose the design; see [the result](#result) for claims.

## Each change alone

| Change | Load | Without | With |
| --- | --- | --- | --- |
| No timers for writers | 16 clients, 3 busy cores | 988/s, 1,399 µs | 981/s, 1,844 µs |
| A yield before each socket write and call to meta | Inserts, 128 clients, 5 quiet cores | 12,600/s, 218 µs | 14,800/s, 185 µs |
| | Inserts, 1,000 clients, 32 quiet cores | 27,900/s | 34,100/s |
| | Checkouts, 1, 16 and 128 clients, 5 quiet cores | 162, 1,600, 3,550/s | 165, 1,615, 3,646/s |
| | Checkouts, 512 clients, 32 quiet cores | 5,985/s | 5,319/s |
| The sync beside the loop | Checkouts, 1, 16 and 128 clients, 5 quiet cores, p50 | 4.8, 10.3, 36.1 ms | 4.6, 9.6, 36.0 ms |
| | Inserts, 128 clients | 12,700/s | 14,800/s |
| Overlapping calls to meta | 16 clients, 2 ms between zones, quiet, p50 | 34.9 ms | 25.2 ms |
| Several rounds in flight (measured without a limit) | The same | 25.2 ms | 22.4 ms |
| A connection's calls on several cores | 512 clients, 32 busy cores | 6,035/s | 7,808/s |
| Groups apply in parallel from 2 KiB, not 64 | The same | 6,635/s | 7,808/s |
| | 32 quiet cores, before the next change | 4,200/s | 5,319/s; 4,965 from 8 KiB |
| Counters of keys in front of the intents' B-trees | 512 clients, 32 busy cores | 5,846/s | 7,808/s |

### Writers beside pages

Unpaced writes take CPU from reads, so a gateway with more than eight reads per commit still paces them. CPU µs per read under `peak`, on 12 quiet cores:

| Reads a second | Writers never wait | Paced, rounds every 5 ms (kept) | Every 10 ms |
| --- | --: | --: | --: |
| 6,000 | 477 | 450 | 437 |
| 30,000 offered, more than the driver's connections carried | 240 | 217 | 211 |

10 ms saves another 3%, and would add about 7 ms to a commit. One-core stores that serve reads keep their [20 ms between rounds](fleet-tail.md).

## Wrong guesses and failures

- **The blocking sync was expected to explain much of the latency.** It explains 5%: on loopback, an acknowledgment arrives just as the leader's own sync ends.
  Inserts gained more.
- **Removing the timers gains nothing on saturated cores.** It doubles the fsyncs per commit, and only idle cores can pay for that.
- **A reader that waits for its workers** gained 9%, since each burst ended with its slowest call. It now copies the requests and reads on.
- **Holding a prepare in the connection's buffer** no longer works, because every lock call flushes that buffer. A held prepare is not encoded until it leaves.
- **No limit on rounds in flight** made a leader with slow followers sync for every proposal: 4,143 times for 4,000 in simulation.
- **Sending lock calls with the next snapshot call:** 858/s against 981 with 16 clients, and 1,654 against 1,950 with 128.
- **`O_DIRECT` and `O_DSYNC`:** a synced write of 1.2 kB took 330 µs against 368 at the median, and 1,200 to 1,500 against 570 at p90.
- **Spinning for the lock table's mutex, sorting a burst by group, and (unsafely) skipping the reads of parents** all gave 7,000 to 8,700/s on the busy
  machine, as did no change. They need a quiet one.

## Result

923b2079 and a build with this change ran alternately, so the difference includes all other changes between them. pgbench had one core and the servers five, for 2 s per cell,
right after the load. **The virtual machine's host was contended**, most of all in the first pair. Transactions per second, all runs:

| Load | Clients | 923b2079 | With this change | pg3 |
| --- | --: | --- | --- | --- |
| Checkout, p50 in ms | 1 | 16.9, 14.9, 10.9 | 4.0, 4.0, 3.8 | 2.8, 2.0, 2.3 |
| Checkout | 16 | 213, 329, 317 | 1,817, 1,243, 1,669 | 2,516, 4,539, 4,046 |
| | 128 | 438, 873, 1,066 | 3,579, 3,443, 1,960 | 1,614, 3,844, 3,013 |
| Its CPU in µs | 128 | 3,581, 2,868, 1,791 | 1,013, 980, 1,982 | 2,466, 1,098, 1,414 |
| 2 ms between zones, p50 in ms | 16 | | 41.0, 26.8, 23.6 | |
| Checkout of one product | 128 | 41, 64, 67 | 180, 154, 166 | |
| Insert | 16 | 483, 1,988, 4,381 | 3,582, 3,099, 2,874 | |
| | 128 | 3,684, 5,501, 9,200 | 11,302, 12,289, 6,867 | |
| Update | 16 | 1,513, 2,174, 1,920 | 3,807, 3,092, 3,300 | |
| | 128 | 5,559, 7,602, 9,737 | 14,898, 12,132, 9,586 | |
| Update of one row | 128 | 182, 412, 301 | 436, 494, 380 | |
| Queue | 128 | 804, 1,408, 1,148 | 1,475, 1,647, 1,355 | |
| Checkout on 32 cores, 3 stores, for 6 s | 512 | | 1,699, 6,239, 6,317 | |
| The same with 9 stores | 512 | | 2,620, 9,707, 6,617 | |
| Pipelined checkout on 32 cores (`ordex bench writes`, 1.5 s) | 512 | | 5,861, 8,845, 10,498 | 5,292, 9,716, 11,623 |
| Insert, likewise | 512 | | 19,628, 32,115, 30,265 | 14,725, 24,309, 26,131 |

| `peak` on 12 cores, CPU µs per read | 923b2079 | With this change |
| --- | --- | --- |
| 15,000 reads a second | 301, 221, 241 | 404, 312, 290 |
| 6,000, stores with `--gomaxprocs 1` | 371, 409, 380 | 512, 342, 344 |

## Left

[Checkouts on many cores](checkout-throughput.md) continues from here.

- **`peak` costs 20 to 40% more CPU at 15,000 reads a second.** The cause was not isolated, and may lie outside this design.
- 15,000 checkouts a second on 32 cores are not reached. Sessions wait for the leader, where 40% of a call's CPU is the seek in the delta, and the lock table's mutex is contended.
- The runs do not establish that 128 clients match pg3, that 2 ms between zones stay within 25 ms, or that inserts are no slower: they lost the last and quietest pair.
