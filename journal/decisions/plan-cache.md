# A plan cache for SQL with literals

## Problem

A whole prepared page should cost about 40 µs, and literal SQL at most 1.3 times that. Parsing and planning a one-table
page takes 80 µs (`BenchmarkUncachedText/page`), and planning `history` alone 330 µs (`BenchmarkBuildHistory`).

## Options

| Option | Result |
| --- | --- |
| `pg_query`'s own normalization as the key | Not built. It runs the full parser, which is most of the cost. |
| A scanner that decides from the tokens which literals are values | Not built. It would have to know every rule of the grammar where a number is not a value: `ORDER BY 1`, `varchar(10)`, `float(24)`, `interval '1' day`, the folding of a minus sign. Each rule that it missed would give a wrong answer. |
| A scanner that only finds literals, and a binder that claims those which it binds as plain values | Kept. A literal that nobody claims must match as text, so a missed rule costs a cache miss. |

Measured with `BenchmarkCachedText`, on a loaded 32-core AMD EPYC, from text to bound parameters:

| Statement | Miss | Hit |
| --- | --: | --: |
| A page with literals | 80 µs (one literal) | 1.2 µs (three, one of them a timestamp) |
| The same with `$n`, as an unnamed statement sends it each time | | 0.5 to 0.8 µs |
| `INSERT` of rows with four columns | 18 µs per row | 0.5 to 0.7 µs per row |
| `IN` with 1,000 integers | 3.7 ms | |

## Wrong guesses

- **One key per list length is enough.** The key also has each literal's type, so a list of IDs on both sides of 2^31, or rows with
  NULLs or negative numbers in varying columns, gave a new key nearly every time. Lists of 8 or more are now one literal that is
  bound as an array. Shorter lists keep their own plans, since a known length lets two lists combine in one index.
- **Every literal in an expression can be a parameter.** `SELECT id / 10 ... GROUP BY id / 10` then has two different parameters and
  fails the grouping check. Literals in the clauses that are compared with each other stay fixed.
- **Counting parentheses bounds the parser's recursion.** `1 + 1 + ...` nests without any, and the tree serializer recurses on the C
  stack. Counting operators per level was not enough either: 300 levels of 600 operators each pass a limit of 1,000 and are 180,000
  deep, because a chain stacks on top of its first operand. The scanner now adds the height of the highest operand.
