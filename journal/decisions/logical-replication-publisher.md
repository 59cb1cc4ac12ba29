# Publishing through logical replication

## Problem

A shop in Ordex could feed neither search nor a warehouse, nor go back to PostgreSQL. The [change log](change-log.md) has the commits in order, but as new
values of index entries: without old values, and without the order of statements. The [design](../../docs/internals/change-log.md#logical-replication) derives `pgoutput` from that.

## Options

The rejected options were not built, so their reasons are arguments.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Old rows | The writer adds a deletion with a value, of a key that never exists. Undo, spills and moves treat it as any intent. | A store that read the old value would do I/O while it applies its log. A read at the previous timestamp would make a slot hold the GC watermark. A new kind of write would touch every path of intents. |
| Unique values that change rows | Split into a deletion and an insert only if several updates of a table take over values | Splitting every update of a unique column would turn a changed e-mail address into a deleted customer. |
| LSNs | 65,536 for each timestamp, and a transaction's changes count back from its commit | Sizing each commit in meta would add to every commit. A counter that saturates would give the rows of a large transaction one position, by which Debezium resumes. |
| The snapshot of a new slot | An ordinary one, taken once the slot is active | A read of the past at the cursor loses its pin when a disk fills. |
| A rewrite by `ALTER TABLE` | Not sent, as in PostgreSQL | A `TRUNCATE` fails on a subscriber whose table a foreign key references. |
| The subscriber's `(function(VARIADIC array_agg(...))).*` | The aggregate moves into a scalar subquery | Set-returning functions after any aggregation need a new stage of the planner. |

## Results

`BenchmarkSlot` with three stores, two gateways and unsplit tables on 32 cores, 10 s for each load. The builds alternated.

| Replica that is asked first | Lag p99, ms | Catch-up, rows/s | Checkouts a second with a consumer | Without a slot |
| --- | --- | --- | --- | --- |
| A fixed one | 232, 221, 210 | 522,000, 453,000, 386,000 | 7,637, 7,827, 9,307 | 9,881, 9,473, 9,986 |
| The presumed leader (chosen) | 158, 157, 150 | 581,000, 392,000, 418,000 | 8,453, 7,870, 9,067 | 9,992, 9,666, 9,989 |

That cluster was at its limit near the 10,000 that were offered. The load without a slot ran first, on empty tables, so the runs do not separate the cost of the capture from that of larger tables.

With six stores, three gateways and split tables, a later build holds the offered rate. In the first run the virtual CPUs waited 43 s for the host, and at most 3.2 s in the others.

| Load, three runs | Checkouts a second | Their p50, ms | Their p99, ms | Lag p99, ms |
| --- | --- | --- | --- | --- |
| No slot | 9,992, 9,991, 9,988 | 10.8, 8.0, 8.8 | 55.6, 25.2, 25.9 | |
| A reading consumer | 9,995, 9,993, 9,994 | 11.2, 9.0, 9.8 | 39.2, 31.0, 28.6 | 128, 103, 108 |
| A stalled consumer | 9,994, 9,994, 9,994 | 9.5, 8.6, 9.5 | 37.0, 26.9, 35.4 | |
| A PostgreSQL subscriber | 9,992, 9,984, 9,991 | 19.5, 9.0, 9.4 | 60.0, 26.1, 26.9 | 163, 140, 107 |

In thousands of rows a second, catching up reached 449, 480 and 468, one large transaction 357, 396 and 381, and an import 1,279, 1,838 and 1,556.

## What failed

- In an idle cluster, a read just after a commit took 0.46 to 0.67 s. The guess was that a follower waits for a heartbeat, but with the leader asked first, a script of such reads
  takes the same 5.6 s. The cause is not established; the leader's lazy logging of resolutions is the next candidate.
- An old row was first any deletion with a value. The stores' model tests send such deletions, so its key now has a marker too.
- Old rows first depended on the format of the table's descriptor. A table of 0.3 keeps its format after an upgrade, and would have published deletions without their keys.
