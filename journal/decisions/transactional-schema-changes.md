# Transactional schema changes

**Problem.** Drivers with autocommit off, migration tools and every multi-statement query string put schema changes inside
a transaction. Applying them at once would be silently non-atomic, and refusing them fails psycopg's first example.

**Choice.** A transaction edits a private catalog, and its edits travel in its commit record as a compare-and-set. A new
table needs ranges before the commit, so they are created under a nameless staging table, and only when the transaction
first reads or writes. A script of only schema changes costs one commit.

## An index on a table that has rows

| Option | Outcome |
| --- | --- |
| Online build inside the transaction, published by its commit | Built first, then removed. The transaction's own writes used the table version that the build replaces, and its snapshot is older than the backfill, so a transaction could index a table or write to it but not both. That refused ordinary migrations, and needed a third index state. |
| A marker that blocks writers, as PostgreSQL's lock does | Not built. A dead gateway would leave the table unwritable until garbage collection passed its snapshot. |
| Write the entries as ordinary writes, and refuse the commit if the table was written since the snapshot | Chosen inside transactions. Meta keeps one timestamp per table. The same check gave `ADD CHECK` and `SET NOT NULL`. It fails with 40001 on a busy table. |
| Online build | Chosen for `CREATE INDEX` as a transaction of its own. |

## A table lock after all

Migration tools wrap every migration in a transaction, so on a table with 100 writes a second the chosen option never committed. Advisory
locks have since removed the objection to a marker, because meta releases those of a dead gateway. A migration now takes one on the table, sets
a write fence in meta, and moves to a later snapshot. Writers that see the fence wait for the lock in shared mode, and others take no lock. Meta refuses
writers that began before the fence, since it cannot tell when they have all ended. The fence keeps the table's version, which the migration's own
changes and savepoints refer to. The check at the commit stays, so a lost lock costs a retry and never a row.

In one run, five such migrations of a table with 100,000 rows all committed, in at most 0.23 s each, beside 300 checkouts a second. 30 of 7,399
checkouts failed with 40001, since they had written before a fence. PostgreSQL would have waited for those.

## Uniqueness in the online build

The backfill writes beneath newer versions, so a store cannot see that a row inserted during the build has the key of a
row that is not yet backfilled. Two such rows share one entry, and every entry belongs to a row, so comparing the number of
entries with the number of rows finds them.

Counting is not enough by itself: a writer can find the key absent before the backfill and commit after the count. A table
version between the two steps refuses those writers. `testUniqueIndexUnderWrites` races one duplicate against the build
and requires that exactly one of the two fails.

If one of two duplicates is deleted during the build, the other's entry can be backfilled above a committed but unresolved
deletion. That intent hid the entry, and its resolution overwrote the entry in the row cache. Refusing the backfill as
blocked would make a build wait for every open transaction that has deleted a row. So the store accepts it and reports the
deleters, and the gateway resolves the decided ones and repeats the request (`TestBackfillSupersedesOnlyEarlierDeletions`).

## Dead gateways

An unfinished index holds no name, so the statement can be repeated at once. It records the snapshot that its transaction
pinned, and any gateway removes it when the GC watermark has passed that snapshot. No lease or clock is involved.

## Not done: merging the writes of a pipeline

Each writing statement prepares before the next runs, so a pipelined checkout takes two prepare rounds. Preparing once
would report a duplicate key on a later statement than PostgreSQL does. The rounds mostly go to different groups, so the
saving would be latency more than CPU; that is reasoning, and was not measured.
