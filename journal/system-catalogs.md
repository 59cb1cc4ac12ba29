# System catalogs by rewriting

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
