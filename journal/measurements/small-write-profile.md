# Where the CPU of a small write goes

[Checkouts](../decisions/checkout-throughput.md) miss 15,000 a second, and autocommit updates cost more CPU than in 923b2079. The profiles
have no local cost large enough to close either gap. That needs fewer calls and fewer memtable entries per transaction.

## Profiles

128 pgbench clients, with all servers on three cores of an overloaded machine. One profile of 7 s for each script, soon after a load.

| Share of the CPU | Autocommit update | Checkout |
| --- | --: | --: |
| Gateway; stores; meta's five members | 38; 37; 25% | 43; 39; 17% |
| Of the gateway: socket calls, most of them for the client | 18% | 20% |
| Lock calls | 17% | 20% |
| Prepares and the commit | 21% | 13% |
| Allocation, within the above | 9% | 9% |
| Of the stores: applying the log | 37% | 48% |
| Memtable inserts, within that | 15% | 19% |
| Lock calls | 15% | 18% |
| Decoding Protocol Buffers, within the above | 9% | 8% |

Meta spends about a quarter in system calls, 10% in decoding and 8% in garbage collection.

On 100 one-core machines under `sale`, the average store was 31% busy. Reads took 57% of that (submissions to the device 14%, the delta's cursors 8%),
the Raft loop 21% (applying 10%, memtable inserts 2.5%), and lock calls 3%. So cheaper writes would gain little there. With 60 stores that were 17% busy under
another load, measuring ranges took 4.4% and the walk of the data directory 1.8%.

## Changes

CPU per transaction varied by a quarter between runs, so each change was measured in the functions that it affects.

| Change | Measure | Without | With |
| --- | --- | --- | --- |
| Prefetching the intents' key counters | Adding and removing intents, % of the stores' CPU, alternating runs | 9.3, 10.2, 9.5 | 6.6, 6.6, 5.7 |
| No `proto.Size` to delete a narrow prepare | That deletion, same runs | 1.1, 1.5, 0.7 | 0.7, 0.7, 0.6 |
| Sorting each batch by key: not kept | Batch commit, ns per key; replicas of one run, three of seven intervals | 2,088, 3,464, 1,832 | 1,959, 3,080, 1,810 |
| Memtables in huge pages: not kept | The same | 2,088, 3,464, 1,832 | 1,860, 2,661, 1,590 |

The two kept changes save about 3.5% of the stores' CPU, or 1.4% of a checkout's. Totals do not resolve that:

| CPU µs per transaction, alternating runs of 4 s | Before | Both changes | Before, with profile-guided optimization |
| --- | --- | --- | --- |
| Autocommit update | 383, 606, 514 | 472, 567, 516 | 587, 659, 644 |
| Checkout | 2,167, 1,956, 2,399 | 1,877, 2,195, 2,364 | 1,835, 2,188, 2,297 |
| Checkout, 9 s under the profiler | 1,957, 2,048, 2,164 | 1,815, 2,113, 1,973 | |

- **Sorting** saved 1 to 11% of the inserts over all intervals, about 1% of a store. Pebble reuses a search only for adjacent keys, and the random index entries cause the cache misses.
- **Huge pages** saved 8 to 23% of the inserts, about 2% of a store. Pebble does not expose its arena, so the prototype wrapped `calloc` at link time, and
  [the first touch](../decisions/device-reads.md#first-touch-and-huge-pages) would stall the Raft loop.
- **Profile-guided optimization** showed no gain, and updates were slower in all three runs. Its first build takes 10 CPU minutes. A quiet machine may still show a few percent.

## Against 923b2079 on idle cores

The servers had five cores, and pgbench with 128 clients a sixth. The build of version 4 has both changes; their own gain was not measured here. No transaction failed.

| Alternating runs of 8 s | Commit | Per second | p99 ms | CPU µs | Of that, stores |
| --- | --- | --- | --- | --- | --- |
| Autocommit update | 923b2079 | 9,092, 9,727, 9,368 | 41, 38, 35 | 306, 261, 282 | 167, 138, 147 |
| | Version 4 | 10,784, 10,532, 12,078 | 33, 30, 28 | 313, 307, 265 | 149, 147, 127 |
| Checkout | 923b2079 | 1,634, 1,696, 1,578 | 409, 503, 466 | 1,861, 1,723, 1,868 | 938, 913, 965 |
| | Version 4 | 3,201, 3,243, 3,450 | 76, 76, 70 | 1,265, 1,126, 1,048 | 638, 591, 561 |

An earlier build of version 4 reached 5,040 checkouts a second for 720 µs in runs of 2 to 3 s. These runs were longer and followed the updates. Whether that or the code explains the difference is not established.

## Remaining designs

None is built. Gains are estimates from the shares above, as parts of a transaction's total CPU.

| Design | Estimated gain | Difficulty |
| --- | --- | --- |
| An autocommit update of one row locks, reads and prepares in one call | 10 to 15% of an update, and a round trip | The leader must evaluate the assignment |
| Commits of one group need no record in meta | Up to 25% of an update | Replaces the commit order, and so I4 |
| Inserts and foreign keys share lock calls: three per checkout instead of six | 7% of a checkout | An error must still come from its statement |
| Generated or handwritten codecs for locks, prepares, outcomes and commits | 4 to 6% | None in the protocol. `Outcome` alone is 9% of the gateway's allocated bytes |
| A checkpoint stores no prepares, and a restart replays from the oldest open one | 2 to 3%: a stored prepare is a put and a delete, against one version for an update | Changes I7 and the truncation of the log |
| Reusing a session's transaction, write buffers and calls | 1 to 2% | Calls can outlive their transaction |
| A larger `GOGC` in meta | 1% | Meta has no memory limit |
