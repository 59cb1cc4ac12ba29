# One lock for tables and sequences

## Problem

`nextval` and writes took no lock, to save a call to meta. So nothing knew who was using a table or a sequence:

- A reset of a sequence combined an advisory lock, a catalog entry that stood for the sequence, a poll of all sessions, a lease of 100 ms,
  a guess whether `setval` relied on a read, and a check at the commit. Testers kept finding resets that the guess missed
  (`../bugs/sequence-resync-*`, and last [this one](../bugs/sequence-reset-from-earlier-read-repeats-id.md)).
- Every schema change, even `ADD COLUMN`, failed the open writers of its table with 40001.
- `LOCK TABLE`, which Medusa's migrations send, could not be built.

## Options

Only the chosen design was built. The others lost on paper.

| Option | Why not |
| --- | --- |
| A logged shared lock for each transaction | Two more log entries, and one more round trip, for each table of a checkout. |
| Each gateway takes a shared lock in meta at its first use, and gives it up on request | The first `nextval` after every change gains a round trip. Meta holds gateways times objects locks, and still has to ask for the sessions to find deadlocks. |
| Leases on catalog versions | Safety would depend on clocks. |
| Two writable versions of a table at once | No writer would pause, but each kind of change needs its own argument, a `READ COMMITTED` transaction would write under both versions, and sequences and `LOCK TABLE` need a lock anyway. |
| PostgreSQL's queue, in which a waiting lock stops all later ones | One idle transaction stops every checkout. |
| A waiting lock that stops nobody | Overlapping checkouts starve it. |

Chosen: the idea of PostgreSQL's fast path. Every gateway may grant weak locks until the feed announces a strong one, and meta then recalls them.
The commit proves that its locks were not revoked. A strong request alternates between draining, with a doubling timeout, and waiting
for the holders that it has met. [The manual](../../docs/internals/locks.md) has the protocol.

## Measurements

`ordex local` with three stores and two gateways, and psycopg clients, on 4 cores of a busy machine. Three runs of each build, alternately.
The old build is 923b2079, so other commits differ too. The second table has `ADD COLUMN` beside 16 writers, which keep each transaction open for the given time.

| | Old | New |
| --- | --- | --- |
| 2 million `nextval` in one statement, s | 3.02, 3.38, 3.35 | 2.67, 2.17, 2.55 |
| `setval` after that, ms | 104, 120, 104 | 4, 4, 5 |
| `RESTART` and `setval` in one transaction, ms | 115, 117, 114 | 11, 8, 23 |
| `ADD COLUMN` without writers, median ms | 1.6, 1.9, 2.4 | 5.9, 4.9, 7.5 |
| Altering 300 tables in one transaction, s | 1.06, 1.13, 1.34 | 0.87, 0.64, 1.02 |

| Writers | Failed, old | Failed, new | The change, old, ms | The change, new, ms | Slowest writer beyond its open time, old, ms | New, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 5 ms | 10, 8, 11 | 0, 0, 0 | 4, 5, 10 | 35, 20, 22 | 36, 43, 40 | 56, 35, 55 |
| 5 ms, and one that is idle for 2 s | 17, 14, 14 | 0, 0, 0 | 5, 5, 6 | 2,017, 2,020, 2,045 | 54, 59, 48 | 41, 36, 54 |
| 500 ms | 16, 16, 16 | 0, 0, 0 | 3, 2, 2 | 2,013, 2,005, 2,031 | 30, 8, 13 | 464, 491, 453 |

So the cost is one pause of new writers, as long as the open ones take. Two writable versions would remove it for `ADD COLUMN` and indexes, on top of this lock.

## Wrong guesses

- The first sketch had one object for each request. `ADD FOREIGN KEY` would then hold one table while it drains the other, which deadlocks with
  every checkout that takes them in the other order. A request now has all objects of its statement, and a holder of one overtakes it for the others.
- With the youngest wait as the victim, a migration of two statements would lose every deadlock against steady checkouts, and never finish.
  The writer is the victim, and is retried if the statement began its transaction.
- Overtaking was first left to the search of the strong request, which runs every 250 ms while that is deferred. The comparison with PostgreSQL
  showed the holder as blocked. Its own request now checks whether it blocks a predecessor.
- A transaction's own grant must not revoke its weak locks. The first version exempted all grants to its gateway, which has answered the recall.
  But a gateway releases the locks of a commit whose outcome is unknown, and that commit can arrive after the grant. The exemption now needs the session's
  advisory owner, at its current sequence.
- The lock alone does not protect a reset at `REPEATABLE READ` whose snapshot precedes it. PostgreSQL accepts that, but release 0.3 refused it, so
  meta still records the last commit of a sequence's users.
