# SQL for migrations and archiving

**Problem.** Replaying the migrations of open-source shops showed what they lack: Medusa `hashtext` and `DO`, Spree `NULLS NOT DISTINCT`, and django-oscar a
materialized view. The usual archiving statements, `CREATE TABLE ... LIKE`, `CREATE TABLE AS` and `DELETE` inside `WITH`, were refused too.

Times below are single runs beside PostgreSQL 18, with three stores on four cores of a busy machine. They show the order of magnitude only.

## DO

| Option | Outcome |
| --- | --- |
| pg_query's PL/pgSQL parser | Tried first. Its JSON does not say which block declares a variable, so two variables of one name cannot be told apart. |
| A recursive-descent compiler over pg_query's tokens | Chosen. PostgreSQL's grammar still parses all SQL. |
| Substituting values into the SQL text | Not built. It cannot detect that a name is also a column, which is error 42702. Variables are parameters that the binder resolves. |
| Every expression as a `SELECT` | 120 µs each, for the snapshot. That path remains for subqueries and for functions that need the catalog, such as `format`. |
| Evaluating the other expressions directly | Chosen. A million iterations of `s := s + i` take 0.10 to 0.12 s (PostgreSQL: 0.06). |

A command costs what a client's statement does: 10,000 inserts in a loop take 1.2 s (PostgreSQL: 0.05), since each locks its key before the next runs.
Random blocks found one difference, after 18 of them: an expression with a subquery sets `ROW_COUNT`.

## Materialized views

| Option | Outcome |
| --- | --- |
| A view over a hidden table | Not built. Indexes, grants and catalogs would each have to map one entry to the other. |
| A table with a stored query | Chosen. Backups and the change log needed no change. |
| `REFRESH CONCURRENTLY` as a difference of rows | Not built. PostgreSQL needs it only because its plain `REFRESH` blocks readers. |
| New indexes, as for `TRUNCATE` | Chosen. Its cost is a catalog change, after which gateways plan their statements again, and all rows in the change log. |

Refreshing 50,000 groups of a million rows took 0.6 to 2.6 s (PostgreSQL: 0.5 to 0.8). `CREATE TABLE AS` of a million rows took 1.6 to 6.2 s (PostgreSQL: 0.8), and
`INSERT ... SELECT` 2.6 to 4.3 s: both write intents. An import job writes files instead, but cannot be part of a transaction.

## Writes inside WITH

| Option | Outcome |
| --- | --- |
| A write step in the executor | Not built. Read-ahead, competing plans and `LIMIT` all repeat or abandon steps. |
| One statement of the transaction for each write | Not built. Later writes would see earlier ones, and a conflict could restart only the last. |
| One plan for each write, all in one statement | Chosen. A statement never reads its own writes, which is PostgreSQL's rule here. |

Moving 300,000 rows with two indexes took 5.1 and 14.3 s (PostgreSQL: 4.9).

**What was wrong at first.** The rows of a part were planned like those of `generate_series`, two of which join by nested loops. A join of 400,000 and 100,000
deleted rows did not end in 60 s. An equality join with a part is now always hashed, and that statement takes 4.7 s (PostgreSQL: 0.8).

## NULLS NOT DISTINCT

Such a key simply omits the primary key even when it has a NULL. `ON CONFLICT` then looks it up with `IS NOT DISTINCT FROM`. The existing rewrite of that into an `OR` narrows
only one column of an index, so spans now take the condition itself. Without a selectivity of its own, the first plans still scanned the whole index.
