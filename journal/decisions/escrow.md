# Escrow columns

## Problem

In a sale, every checkout updates one stock row and one balance. With [deferred writes](deferred-writes.md), one product took about 200 checkouts a second
while the cores idled. A turn of 5.4 ms has three statements (1.9 ms), two replicated rounds (2.9 ms) and the hand-over (0.6 ms). The roofline without turns
is the rate of checkouts of random products, which was 4,500 to 4,800 a second with 128 clients on 32 cores.

## Options

Only the last was built. The figures for early release come from an earlier simulation with unlimited CPU.

| Design | Why not |
| --- | --- |
| Release the lock at the prepare, or after the statement | 908 and 4,984 a second on loopback, but 157 and 639 with 2 ms between zones. Results would derive from undecided writes. |
| The leader turns each delta into a whole row at its prepare | Readers would be untouched, but commits would have to follow the order of prepares. Two hot rows in two groups give cycles. |
| Deltas as a kind of version, added up by readers and merges | Every cache, filter, file format, backup and the change log would need to know them. |
| **Deltas beside the intents, folded in commit order** | Kept. The intents hold the row's newest version, so a reader gets a whole row from memory. |

## What the model and the tests changed

- **Totals in place of deltas.** A rollback to a savepoint can return to any prefix of a transaction's updates, and a restarted statement or a late request leaves
  a lock that the gateway does not know of. With each request carrying the running total, a stray reservation only makes the leader more cautious.
- **A read of an own update takes no lock.** Upgrading to the ordinary lock would have spared the stores a case, but two checkouts that read their product would deadlock.
  Adding the own update to the newest version was wrong too: that version can be later than the reader's snapshot.
- **An uncertain request waits in place.** Falling back to the ordinary lock is simpler, but behind one idle holder no restock would free those sessions.
- **It waits without its lock,** which would otherwise block the holder that it waits for. The first version spun if that holder had spilled its lock.
- **New updates yield to an ordinary waiter by the age of the holders.** A fixed pause would starve the waiter if checkouts take longer, and no pause starves it always.

The model (`protocolmodel/escrow_test.go`) has 79,876 states, and fails without any one of its nine rules.

## Result

128 clients, `pgbench -M prepared` on one core, AMD EPYC virtual machine, runs of 5 to 20 s that start 3 s after the load. pg3 is PostgreSQL 18 with two standbys. All three runs are given.
The host was contended in the first.

| Checkouts of one product, per second | 5 server cores | 31 |
| --- | --- | --- |
| 923b2079 | 29, 86, 76 | |
| pg3 | 297, 298, 376 | 148, 230, 329 |
| Version 4 without escrow | 177, 185, 243 | 133, 179, 206 |
| With escrow | 3,458, 3,629, 4,617 | 2,279, 5,700, 5,719 |
| With escrow, 2 ms between zones | | 2,700, 3,127, 2,956 |

The first version reached 2,900 to 3,300 on 31 cores. It held the lock table's mutex for about 175 µs per checkout, in passes over the row's hundreds of locks and updates.
A cached summary of the outcomes and a filter by lock mode removed most passes. Their gain alone was not measured: the commit path changed in between.

## Failures

- **Without escrow, a hot row has 0.6 to 0.9 of pg3's throughput.** The previous writer's decision now names its catalog, which saves the next one a call to meta (6.3 to 5.3 calls
  per checkout). Its effect on throughput was within the noise. PostgreSQL has one replicated round in a turn and Ordex two, and only early release or a one-round commit would remove that.
- **Short runs with 2 ms between zones gave 40 to 333 a second.** pgbench prepares each client's statements synchronously on one thread, and each `Parse` takes a snapshot: 2.5 s for 128 clients.

## Sell-outs on machines

Over loopback a checkout takes 5 ms, so a sell-out finds few open. On [one-core machines](../measurements/sale-rehearsal.md) it takes 100 ms, and hundreds wait. With every checkout
buying one product, and 1,000 write transactions a second offered, only 180 completed, and requests timed out after 10 s.

| Cause | Change |
| --- | --- |
| A refused waiter read the row at its old snapshot, where it still qualified, and took the ordinary lock. All of them then took turns, and new updates yielded to them. The same happened after a restock that the leader had not yet learned. | The statement restarts. |
| Each waiter summarized all holders every 8 ms. | They share one summary. It was not timed alone. |
| Each refund let one more checkout reserve, so the committed quantity never reached zero, and nobody saw the sell-out that triggers the restock. | After one opposing update, further ones wait for up to a second. |
| Each report of a wait added its ended holders to the reply of every waiter again. At 1,500 transactions a second, meta's leader sent about 100 MB and lost its leadership. | A reply has at most 64 distinct resolutions, and early reports name 8 holders. |

| Changes | Offered per second | Completed | Checkout p99, ms |
| --- | --: | --: | --: |
| None | 500; 1,000 | 210; 180 | Timeouts |
| The first two | 500; 1,000 | 480; 931 | 508; 1,220 |
| The first three, on 60 stores | 500; 1,000; 1,500 | 488; 978; 1,042 | 252; 326; timeouts |
| All, on 100 stores | 1,550 | 1,474 | 664 |

Answering a waiter with a sell-out once its predecessors have ended would need no such wait. But no snapshot would ever show the quantity that it reports.
