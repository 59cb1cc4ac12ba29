# Migrations, windows, recursion and JSON

## Problem

An order-history service written on any of ten common stacks ran on PostgreSQL and not on Ordex. The statements that
they sent showed four gaps: session settings and catalogs, column migrations, window functions, and JSON.

## Constraints under writes

`SET NOT NULL` and `ADD CHECK` scanned at one snapshot and were refused at the commit if the table had been written, which a
busy table always has. Now the constraint is first committed as pending, which every writer enforces, then validated at a
later snapshot, then published. This is done only for a statement that is its own transaction. Inside a block, other
sessions would be refused rows because of a constraint that may never commit.

A test of renames inside transactions was missing at first. Deferred foreign key checks found their table by name, so a
rename before the commit skipped them. They now go by table ID.

## Windows and recursion

A window step of its own could stream `row_number` and stop at a limit, but every analysis of the planner and the executor
would have to learn it. That was not built. A window is an ordered aggregate that packs a partition, followed by a generator
that unpacks it, so budgets, index order and conditions on the partition key apply as they do to `GROUP BY`. The cost is that a
partition is read whole, unless [`row_number` is bounded](computed-indexes.md#row_number). A recursive query reuses the iteration of the skip scan in the same way.

Single runs through psql on a local cluster, on a machine with five times as many runnable threads as cores:

| Query | Time |
| --- | --- |
| Top 3 of each of 15,000 partitions, 300,000 rows | 0.54 s |
| 100,000 iterations of `UNION ALL` | 0.38 s |
| 10,000 iterations of `UNION` | 7.0 s |

`UNION` hashes all earlier keys again in each iteration, since its state is a value. That suits trees of categories, and not long chains.

## JSON

`jsonb` is stored as its normalized text and not in a binary form with offsets. Pages mostly return a document whole, which is
then a copy, and finding a key is a linear scan of small documents. Its key encoding follows PostgreSQL's order. `encoding/json`
validates and unescapes, but cannot keep the spacing and duplicate keys of `json` or print as PostgreSQL does.

## Found only by running the stacks

asyncpg sends `UNLISTEN *` to release a connection. SQLAlchemy sends frame offsets as parameters, subscripts `jsonb`, and joins `pg_tablespace`.

## CPU of the stacks' pages

At 16 connections, Prisma's nested page first cost 1,030 µs against PostgreSQL's 692. The gateway spent 41% of its time in normalizing
`jsonb`, because each of three nested constructors parsed its whole result again. Constructors now sort their keys and write normalized text
directly, and only check its depth. The page then cost 512 µs against 1,090, in a later run that also had other changes. Normalizing had been
hiding the line breaks that `json_agg` puts between rows, so the first version left them in `jsonb_agg`.

Small pages depend on concurrency. CPU µs of Ordex and PostgreSQL, medians of three runs on a shared machine:

| Query | 16 connections | 64 connections |
| --- | --- | --- |
| One customer by email | 74 and 46 | 40 and 43 |
| 20 filtered rows of a view | 143 and 101 | 126 and 168 |
| 20 joined rows | 115 and 109 | 90 and 171 |
