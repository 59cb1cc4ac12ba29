# Row locks in the leader's memory, and writes deferred until COMMIT

## Problem

A checkout as applications write it has four statements between `BEGIN` and `COMMIT`: a stock row, an order, three lines and a balance, with foreign keys.
At 923b2079 it took 8 replicated rounds, 8 snapshot calls, 5 reads and 18 to 20 fsyncs, because each statement prepared its writes, and each foreign key
check was another SQL statement. With 16 clients it did 0.07 times the transactions of PostgreSQL with two standbys and quorum commit ("pg3"), on
mostly idle cores. Each hand-over of a hot row added a logged refusal, a wait in meta and a restart.

The floor of this architecture is one unlogged round trip per statement and two replicated rounds, with 3 + 2 fsyncs on one copyset. A lone checkout
now takes 5.4 fsyncs, 4.1 overlapped snapshot calls and no read. `docs/internals/commits.md` has the protocol.

## What each change gains

From a cost prototype without a lock table: throughput over 923b2079, each change alone, medians of three runs of 2 s on five cores of a busy machine.
The final code was timed only as a whole.

| Change | 1 client | 16 | 128 |
| --- | --: | --: | --: |
| Deferred writes, with unlogged lock calls | 1.4 | 2.3 | 1.9 |
| The same, with the row in the reply | 1.8 | 2.4 | 1.9 |
| Foreign keys without SQL | 1.0 | 1.3 | 1.4 |
| Overlapped snapshot call | 0.9 | 1.3 | 1.6 |

## Result

pgbench on six quiet cores of an AMD EPYC virtual machine, one of them for pgbench. 923b2079 and the first build with deferred writes ran alternately, three times each, for 2 s per cell,
starting right after the load, whose merges still ran. Both had the write dispatcher. Transactions per second, all runs:

| Script | Clients | 923b2079 | First build | pg3 |
| --- | --: | --- | --- | --- |
| Checkout | 1 | 98, 79, 88 | 149, 173, 173 | 446–571 |
| | 16 | 321, 328, 332 | 1,338, 1,303, 1,387 | 3,734–4,984 |
| | 128 | 1,073, 1,182, 1,399 | 2,888, 3,083, 2,623 | 2,744–4,515 |
| Checkout of one product | 128 | 85, 86, 102 | 236, 170, 181 | 215–356 |
| TPC-B, 1,000 branches | 16 | 482, 506, 506 | 1,456, 1,402, 1,477 | |
| Queue with `SKIP LOCKED` | 128 | 814, 745, 893 | 927, 840, 831 | |
| Autocommit update of one hot row | 128 | 403, 399, 408 | 360, 414, 444 | |
| Autocommit update | 128 | 9,836, 10,435, 8,667 | 9,788, 10,895, 8,180 | |
| Autocommit insert | 128 | 15,179, 15,209, 12,777 | 11,518, 12,858, 10,857 | |

Inserts had become slower. A profile put only 6% of the leader's CPU in the lock table and the decisions, so the suspect was the timer of decisions,
2 ms instead of 250. It is now 10 ms for transactions that took no lock before their commit. That was not timed alone: the next run, of a second build,
also lacks the write dispatcher. It waited 35 s after the load, and took 3 s per cell. Medians of three, with the range:

| Script | Clients | 923b2079 | Second build | Server CPU, µs |
| --- | --: | --- | --- | --- |
| Checkout | 1 | 103 (94–108) | 205 (205–258) | 9,969 to 6,411 |
| | 16 | 304 (299–326) | 1,742 (1,537–1,762) | 2,884 to 1,794 |
| | 128 | 1,586 (1,543–1,757) | 3,833 (2,831–3,940) | 1,476 to 997 |
| Autocommit insert | 1 | 508 (457–521) | 550 (457–560) | 1,611 to 1,773 |
| | 16 | 3,165 (2,682–3,182) | 4,348 (3,792–4,447) | 303 to 507 |
| | 128 | 10,952 (10,243–12,175) | 13,474 (12,420–15,969) | 176 to 201 |
| Pipeline of four inserts | 1 | 219 (218–225) | 375 (340–466) | 3,645 to 2,686 |
| | 16 | 1,534 (1,494–1,551) | 2,803 (2,415–2,955) | 607 to 802 |
| | 128 | 5,450 (5,322–5,608) | 8,159 (5,639–8,204) | 409 to 399 |
| Autocommit update | 1 | 528 (477–540) | 427 (403–540) | 1,669 to 2,534 |
| | 16 | 2,768 (2,670–2,964) | 3,774 (3,671–4,199) | 336 to 654 |
| | 128 | 11,629 (10,403–11,802) | 12,131 (11,306–13,950) | 174 to 273 |

Against pg3 in the same runs, the checkout's median ratios are 1.95 for a lone client's latency, 0.38 and 0.99 for throughput at 16 and 128 clients, and
0.89 for CPU at 128.

Autocommit updates cost more CPU than before, and a lone client's may be slower. Letting their first attempt read at the snapshot and lock with its prepare,
as before, did not help: 263 to 471 µs against 298 to 403 at 128 clients, on a busy machine. It was not kept.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What proves a lock at the commit | A grant per transaction and group | Version checks: a lock leaves no version, so two lockers could both commit. A grant per key: larger prepares, and locks are lost together anyway. |
| Form of a grant | A term and a number, valid within the owner's range of that term | A revision counter: a late request at a new leader raises the restored counter to the lost value, with a gap in the lock. |
| Form of logged locks | One record per transaction, which only lock tables read | Lock intents: a transaction's intents must ascend by sequence, and would need fences. |
| An early prepare and savepoints | One flush under a new sequence; a rollback undoes it and defers the older writes again | A flush per savepoint: one round each. |
| A row that does not match | The leader runs the pushdown filter before it waits | Lock first: `UPDATE ... WHERE id = 1 AND status = 'new'` would wait where PostgreSQL does not. |
| A parent that is missing or locked | The earlier query makes the check | Waiting in the call: an undecided insert must block if it has committed, and give 23503 if not. Only a snapshot tells. |
| Queues | At the leader; the gateway reports to meta after 10 ms | In meta: two more hops per hand-over. Reports by stores: they lack the session's advisory owner and restart point. |
| Order across groups | Try all, release, shrink the window | One group at a time: a round trip per group even without contention. |
| Early lock release, one-round commit | No | In simulation, 2 times on hot rows and 25% of a lone commit's latency. Both show undecided writes or make readers wait. |

## Wrong guesses

- A lock of an earlier sequence seemed to cover a later request. But a late copy of an undone request can leave that lock, and a late copy of the undo then
  removes it under a valid grant. Each sequence now has its own lock.
- Only prepares seemed to need the term of their table. The model (`internal/testing/protocolmodel`) showed that a record of locks which is logged in a
  later term revives a lost grant at the next election.
- A leader that holds a request for 0.9 s looks paused to the gateway, which would probe its followers and choose a relay. The time in the queue is now exempt.
- Reports every 0.5 s, each followed by forwarded decisions, cost 30% of a hot row's commits with 2,000 waiters on two cores. The interval is now 0.9 s, and
  only a waiter at the head forwards. That case was not timed again.
- `KEY SHARE` could not tell an update from a deletion and an insert in one transaction, even without a lost lock. It needed a bit in the stored version.

## Left

- A waiter that gets a row newer than its snapshot makes one more snapshot call while it holds the lock, to learn that the catalog is unchanged.
  The decision could carry the writer's catalog version instead.
- `SKIP LOCKED` takes a second snapshot call and two calls to the leader.
- A transaction's first insert waits for its snapshot. On an outdated catalog it would restart, so the first row after `CREATE TABLE` could get ID 2.
- With 512 clients on 32 cores, the leader's largest cost in a lock call is the seek in the delta for the parents of foreign keys.
