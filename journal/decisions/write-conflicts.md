# Writers of one row

## Problem

The first release had one snapshot per transaction and wound-wait: an older transaction aborted a younger owner of a lock. A client that
asked for `READ COMMITTED`, locked an order and then summed its refunds read them at the old snapshot, and refunded twice. With 256 clients
on one stock row, 13 checkouts a second committed and thousands failed.

## Decisions

**The queues are soft state of the meta leader.** Meta learns first that a holder has committed, and sees the waits of all gateways, so a
deadlock is found when its last wait begins. A queue at the group's leader would wait for the resolution, and need a second protocol for deadlocks.
The intents stay the only truth about who holds a key, so a lost message or a new leader costs a second and never a lock.

**A statement that meets a newer version runs on and only locks**, and then restarts. Restarting at the first conflict has no bound when a
statement covers many busy rows.

**A deadlock's victim is a member that can restart its statement, even the oldest**, because that needs no error. Prepares go to all groups in
parallel, so two statements that PostgreSQL runs in the same key order can deadlock here.

**`SKIP LOCKED` sends ranked candidates**, and the group locks the first n that are free. Locking a batch and releasing the rest would make
other workers skip rows that nobody wants.

**Advisory locks are in meta's log**, not in a group: they have no table, and outlive transactions. Meta assigns each session's owner ID, so a
late request cannot recreate a closed one. A fence that waits for the GC watermark would pile up in a cluster without commits.

## What made a turn shorter

- The waiter is told the previous holder's commit timestamp, and restarts without locking first. That saves one round of the group's log.
- That holder's resolution travels with the waiter's prepare. Sent earlier, it let newcomers take the key.
- A transaction that has waited bypasses pacing.
- A refusal could name a holder that had just undone its statement, and its waiter then slept for the whole poll interval. Meta now
  remembers releases for two seconds. The test of the stock row went from 22 s to 0.9 s.

Checkouts of one stock row per second, through pgbench, one run on a busy machine:

| Clients | First release | Queues | PostgreSQL |
| --: | --: | --: | --: |
| 1 | 87 | 93 | 777 |
| 16 | 41 | 108 | 722 |
| 256 | 13 | 90 | 272 |

On an idle machine Ordex stayed 5 to 8 times below PostgreSQL ([later figures](../../docs/internals/commits.md#cost-of-small-transactions)). A turn is
a snapshot, a read and two replicated `fsync`s, against one local `fsync`. Committing several queued updates of a row together is untried.

## CPU of small transactions

The cost is per round of Raft, not per transaction: a checkout takes 5.3 to 5.8 times PostgreSQL's CPU with 8 clients, 1.6 to 1.8 with 64,
and 0.9 with 256. A snapshot per statement made an interactive checkout up to a fifth dearer than in the first release. In a store, 27% of the time
inserts into the memtable and 15% syncs the log.

Ranges of three runs of `ordex bench writes --reference-binary FIRST_RELEASE`:

| Server CPU per commit, µs | Clients | Ordex | First release |
| --- | --: | --: | --: |
| Checkout | 8 | 1,860–2,190 | 1,500–2,040 |
| | 64 | 675–823 | 572–680 |
| | 256 | 417–529 | 429–469 |
| Pipelined checkout | 64 | 503–593 | 625–661 |
| | 256 | 373–458 | 341–375 |
| Update of a random row | 64 | 295–393 | 207–268 |
| | 256 | 137–189 | 174–192 |

- Kept: a group remembers recent commit timestamps in hashed slots, so most conflict checks read nothing. A pipelined `INSERT` needs no second snapshot.
- Rejected: no snapshot for a lone `INSERT`. It could miss a schema change that another gateway had acknowledged.
- Rejected: one prepare for a pipeline's statements. Each statement's reply would have to be held until the last.

## Flushes of a large transaction

Only one flush is on the network at a time, while the next is sorted and a third is filled. With two in flight, a duplicate key in both could arrive in the
wrong order and pass as a repeated request. A flush is split into 256 KiB requests, and a log entry resolves about as much.
