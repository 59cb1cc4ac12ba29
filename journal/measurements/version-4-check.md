# Independent check of version 4

A tester who wrote none of the product's code checked the promises from outside, with a new, model-written checker. It uses only the binary, pgx and pglogrepl,
and is not in the repository. It aims at the changes that [earlier checks](independent-check.md) had not seen. **It found no violation.**

## Method

A cluster has five meta members, three or six stores and three gateways, each behind its own proxy. Every transaction inserts an event, from which
all other rows follow. Clients record each transaction's outcome and each snapshot, and consumers apply the stream of a slot to a model.
The first four scenarios have 70 s of faults with `--drop-unsynced-writes`, and end with a power loss of all nodes and `admin check`.

| Scenario | Faults |
| --- | --- |
| Zone | A zone is killed, paused, or cut off in one or both directions, or a gateway is cut off, while escrow rows move. |
| Meta | Two members stop and one returns, which adds the placeholder voter. Then another fails, or all lose power and four return, also with an old disk. |
| Restarts | Stores get SIGTERM in turn, while transactions hold row locks for up to 300 ms. |
| Large | Stores are killed, stopped or cut off within 2 s of a transaction that rewrites 20 MB, with 128 KiB segments and a `--gc-delay` of 0.5 s. |
| Upgrade | All nodes roll from 0.3 in a random order under `peak` at 600 reads/s, with connections of 6 s, and `admin upgrade` follows. Then stores fail under exports. |
| SQL | None. Random and directed queries are compared with PostgreSQL 18. |

## Results

The counts are those of one run of all scenarios, four at a time on four cores.

| Promise | Checked |
| --- | --- |
| P1: snapshots are whole, ordered and current, and escrow columns equal their updates | 3,275 snapshots |
| P2, P3: large ordered joins equal PostgreSQL's; exports are complete while a store fails | 61; 55 |
| Removing unread joins changes no result | 2,856 queries |
| P4: gateways and stores stay within `--memory-limit` | 149 processes |
| P5: an acknowledged commit survives; a failed transaction has no effect | 45,338; 9,150 |
| A row lock excludes writers; `SERIALIZABLE` has no write skew | 9,172; 2,740 commits |
| A planned restart fails no transaction | 14,137 transactions |
| A slot delivers every transaction, whole and in order, and none oversells | About 80,000 deliveries |
| Commits continue without a zone or two meta members, and resume with four members | 25 faults |
| A rolling upgrade fails no request | 35,852 requests |

No process exited by itself, clients got only documented errors, and the cluster recovered after each fault.

The checker can fail. A build whose merges forget surviving versions failed 12 of its checks. Clients that omit the row lock, lower the isolation level,
skip `ROLLBACK TO` and misreport outcomes failed seven.

**Not checked:** several machines, data above some tens of megabytes, latency, false sell-outs, TLS and roles, `admin recover`, standbys, migration, and a return to 0.3.
Imports, backups, schema changes and damaged disks had only one seed of `ordex chaos` in each run.
