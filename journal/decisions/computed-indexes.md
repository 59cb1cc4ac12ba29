# Partial and expression indexes, enums and char(n)

## Problem

The order-history programs of the application stacks declare `lower(email)` indexes, indexes `WHERE status = 'open'`, enums, arrays and
`char(n)`. Each was refused. The options below were weighed by reading the code; only the chosen ones were built.

## Who evaluates an index's expressions

Writers, import, the stores that build an index, and `admin check` must all derive the same entries.

| Option | Why not |
| --- | --- |
| SQL text, bound by each user, as for `CHECK` | Stores have no parser. A zone-less literal would also change its meaning with the session. |
| The pushdown format | It has only the functions that cannot grow a value, leaves constants to the gateway, and may change in any release. |
| A hidden stored column | `CREATE INDEX` would rewrite every row. |
| A bound tree in the descriptor (chosen) | Function names become part of the stored format. |

`CREATE INDEX` rebuilds the tree and compares it with the original, so a node that the format lacks is refused and never stored wrongly.
All users then call `Computer.Apply`. An error on an *old* row counts as no entry: while a doomed index is being built, the row that dooms it can still be deleted.
A unique build compared the numbers of rows and entries; it now counts the rows that satisfy the predicate.

`lower` follows the Unicode tables of the Go release. If those change for a stored character, `admin check` reports the index.

## Planning

Replacing expressions by virtual columns throughout the query would have touched outer joins, grouping and every rewrite. Instead each such index gets a
view of its table, in which it is a plain index, and only the conditions offered to that index are rewritten.

The plan cache turns literals into parameters, so `status = 'open'` and even the key in `details ->> 'sku'` arrive as `$1`. Each step of
a proof that needs a value is therefore a probe, which picks the plan at each execution. A test checks the prover against evaluation for all pairs of 83 conditions.

## Enums

| Stored form | Why not |
| --- | --- |
| The label | Keys, sorts and store filters would all need the definition, and a rename would rewrite the table. |
| An integer with gaps | Repeated `ADD VALUE ... BEFORE` exhausts a gap. |
| A text that sorts between its neighbors (chosen) | One byte for the first 93 labels. Stores treat it as text. |

A table's descriptor has a copy of the definition, so backups and tools decode it alone; `ALTER TYPE` updates the copies in its transaction.
A prepared statement parses a label with the version that it knows, and converts it by name if the plan has another.

## char(n)

Storing it trimmed would have made it text, but `max`, `COALESCE` and `UNION` lose the length and could not pad it again. So it keeps its padding.
The random schemas then found a hash join that compared all character types by bytes. With array columns they also found that a pushed-down
comparison sorted the elements of any array operand, and that the skip scan built an array of arrays.

## row_number

A bound on `row_number` now becomes a limit for each partition, offered as a rewrite that the cost decides. Keys read on a table of 20,000 rows:

| Query | Before | Now, at most |
| --- | --: | --: |
| Rows 2 and 3 of three listed buyers, one of whom has 5,000 | 5,043 | 30 |
| The first two of each of five vendors | 20,005 | 150 |
| Rows 21 to 30 of the table | 20,003 | 60 |
| The first two of each joined buyer | 5,064 | 40 |

## Server CPU

`ordex bench schemas --queries frameworks --connections 32 --server-cores 4 --duration 1s`, from memory, on a busy machine. The figures are
µs per prepared statement, as medians of three alternating runs.

| Query | Ordex | PostgreSQL |
| --- | --: | --: |
| Django sliced prefetch | 176 | 522 |
| Django array subquery | 189 | 703 |
| SQLAlchemy joined load | 140 | 445 |
| SQLAlchemy subquery load | 144 | 693 |
| asyncpg history by email | 292 | 1,480 |
| ActiveRecord page | 82 | 138 |
| ActiveRecord keys of an eager load | 89 | 298 |
| ActiveRecord page of a partial index | 142 | 145 |
| Django count of a paginator | 52 | 45 |
| Django customer by email | 54 | 38 |

The last two return one row, and pay for the cost of any statement. For the lookup by email, 44% of the gateway's profile is system calls, mostly
socket writes. Under pgbench it costs 1.72 times PostgreSQL's CPU, and a lookup by primary key 1.47 times. Two changes of use were tried, also under pgbench:
`INCLUDE (email)` saves the fetch, and gives 1.16; 90 connections instead of 32 share more writes, and give 1.02. The count measured 0.79 there, so it is within the noise.
Django itself sends literal SQL, which PostgreSQL plans each time. In that form the lookup costs 0.87 times as much, and the count 0.48.

`Type` grew from 8 to 16 bytes. Against the commit before it, the shop's mixes cost 0.96 (`newest`), 0.87 (`history`) and 1.00 (`peak`) times
as much CPU (`ordex bench reference`, 100,000 orders, three runs whose ranges overlap).
