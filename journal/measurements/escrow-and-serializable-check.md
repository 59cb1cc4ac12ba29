# Independent check of escrow and SERIALIZABLE

The model-written [independent checker](independent-check.md) was extended by a tester who wrote neither feature. It is not in the repository.

- **Escrow.** Each update also adds a bit of its own to a `numeric` escrow column, so a read shows exactly which updates it sees. Those sets must form a chain
  that agrees with real time, the values and the orders. A sell-out must be possible in some committed state. The load has restocks, savepoints, ordinary updates, schema changes and backups.
- **Cycles.** Transactions read lists, often absent ones, and append to others. The checker finds the strongly connected components of their dependencies.

Each run has 30 s of load with kills, pauses, partitions, lost disks or range moves, on an overloaded machine.

| Runs | Result |
| --- | --- |
| 50 of one build: 190,644 transactions, 1,109 faults and admin commands, 1,780 moves | No violation, and no cycle at `SERIALIZABLE` |
| 50 of another build: 189,558 transactions | 47 passed, and two could not create their schema within `--max-snapshot-age`. One reported the stale read below. |
| 6 at `REPEATABLE READ` | 35 to 103 cycles each, 18 to 61 of them through an absent row |
| Folds out of commit order, and admission without waiting, planted | Each reported by its only run |

The stale read was in a transaction whose gateway had been paused for 14 s, and whose commit failed. A directed test gave that result only for a row that the transaction
had written before it [lost its locks](../../docs/transactions.md#row-locks). The history did not record plain updates, so that cause is inferred.

Fault runs found none of the bugs. Directed and differential tests found these, which are fixed:

1. A `SERIALIZABLE` transaction that began with `COPY FROM` was not validated, and a replaced column did not count as a write.
2. `SET NULL` hid a child from an earlier cascade if their foreign keys shared a column.
3. Two victims of a deadlock passed a lock back and forth for over a minute, since each kept its position in the queue.
