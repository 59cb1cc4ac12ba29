# Live migration from PostgreSQL

## Problem

`pg_dump | psql` took 138 s for 8.1 million rows, and ended behind the live source with no way to catch up.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| The schema | One catalog query that returns a statement for each object. Running it again every 5 s detects schema changes, which pgoutput does not send. | `pg_dump`: it needs a second program of the source's version, and adds primary keys after the rows. An event trigger: it needs a superuser, and changes the source more. |
| What Ordex takes | Each statement is tried in a savepoint of the target. `check` rolls that transaction back, and `start` commits it. | A list of features, which every addition to the SQL would outdate |
| A kill during the copy | Finished tables stay. The others get the snapshot of a temporary slot, and each table skips the transactions that its snapshot has. | Copying everything again. Resuming within a table: its parts would have different snapshots, and could violate a unique index. |
| Exactly once | The position is a row in the target, moved by a compare-and-set in the transaction that applies the changes | Idempotent upserts: they fail for tables without a key |
| Foreign keys | `session_replication_role`, which was added for this. Keys are validated while the stream runs. | Adding them at the cutover: their validation took 52 s, and the pause may take 10 |
| Order within a batch | Net effect per key: deletions, one `UPDATE`, one `COPY` | A statement per change: each costs round trips to the stores. Parallel transactions: readers would see parts of the source's transactions. |
| Verifying under writes | The stream pauses at a temporary slot's position while the target's snapshots open. Rows are compared as sums of hashes per bucket. | A sorted merge: the collations differ, and some tables have no key |
| Writes to the source after the cutover | Statement triggers refuse them. Their creation waits for open writers, and a subscription does not fire them. | `default_transaction_read_only`: it misses open sessions. Revoking privileges: it misses owners' and superusers' writes. |
| Evidence for a failback | A comparison of all rows | The subscription's conflict counters: only PostgreSQL 18 has them, and they miss a wrong row, an unsent column and a failover. |

## Measurements

Changed rows a second while catching up, with a million orders. Everything shared four cores of a busy machine, and the runs did not alternate, so small differences mean nothing.

| Backlog | Update as `DELETE` and `COPY`, one run | As `UPDATE`, two runs |
| --- | --: | --: |
| 100,000 TPC-B transactions | 103,000 | 110,000, 113,000 |
| 100,000 checkouts, each with a status change of an old order | 25,000 | 75,000, 88,000 |
| One `UPDATE` of a million orders | 30,000 | 61,000, 52,000 |

The first design rewrote all three index entries of an order. It remains for rows that exchange unique values, change their keys or have unchanged TOAST values.
PostgreSQL produced these backlogs at 23,000 to 32,000 rows a second on the same cores. In the second row the stores use 7 to 9 CPU seconds, the client 4, and the gateway 1 to 1.5.

With 10 million orders, validating the foreign keys before following left a lag of over 70 s. Beside the stream it stays at 0.1 to 0.2 s.

## Wrong guesses

- A snapshot that precedes a `TRUNCATE` sees an empty table, so the stream would change rows that were never copied. Restarting the copy for that never ended with a table that is truncated often. Now only that table gets a new snapshot.
- `verify` knows that `start` runs by an advisory lock in the source. `start` released it while it reconnected to the target, and `verify` reported the lag as differences.
- A restart of the source also ends that lock, and `start` can take 2.5 s to reconnect, while `verify` waited 1 s. It now waits 4 s, and repeats unequal tables if `start` connects later.
- Publishing only the root of a partitioned table lost the writes of a partition between its `DETACH` and `ATTACH`, which the catalog no longer shows. Every partition is now listed too.
- The `DELETE` that stands for a truncated partition removed other partitions' rows if the bounds were text in a linguistic collation. That now stops the migration.
