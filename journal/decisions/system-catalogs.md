# System catalogs

**Problem.** psql's `\d table` sends about ten queries on `pg_catalog`, with outer joins, correlated subqueries, regular
expressions, `regclass` casts, unions and array functions. Their text differs between psql versions.

| Option | Why not, or what it cost |
| --- | --- |
| Match the known query texts | Breaks with each client version, and answers nothing else |
| A small interpreter for catalog queries | A second implementation of expressions, joins and types |
| Virtual tables and catalog types in the planner | Puts `regclass`, `"char"`, collations and catalog access into the planner and the expression package for one use |
| Rewrite the syntax tree (chosen) | Relations become `VALUES` lists and functions become `CASE` expressions. The only addition elsewhere was the `~` operators. |

The rewrite runs only after the planner has refused a query, so other statements pay nothing. Only the columns that a query
names are generated. Queries for objects that cannot exist (policies, publications, foreign keys) hold most of the unusual
syntax, and are replaced by an empty result without being bound.

psql 15 and 18 and JDBC's `getTables` run on it. The cost grows with the schema, since each execution plans the whole list
again; it was not measured on large schemas.

## Replaced by virtual tables

The unmeasured cost was the problem. Thirty clients that read `information_schema.columns` of 5,000 tables took a gateway with a
limit of 256 MiB to 3,200 MiB, and `dump` was quadratic. The empty replacement also accepted any column or function name.

The third option turned out small, because the executor already had generators: the binder needed one file. Rows are produced one
table at a time, and the same trigger now peaks at 227 MiB, nearly all garbage. A pass over the finished plan gives a scan the
key that a later filter compares it with. That pass knows nothing of the optimizer, but the optimizer had to learn that a keyed scan is
cheap: with equal estimates it started psql's joins from `pg_attribute`.

Binding psql's queries in full needed `ARRAY(query)`, array concatenation and the columns of 18 empty relations. `regclass` is still no
type, since its output needs the catalog: a cast gives an OID or a name, and the binder converts between them by context.
