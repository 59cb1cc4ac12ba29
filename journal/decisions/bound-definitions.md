# Definitions are SQL with references

## Problem

Views, defaults, constraints and index expressions were stored as SQL text. Each rename edited that text, and printing a view repaired it with a
second, binder-less name resolver, which called the planner through a global hook. Ten open bugs, and many in `bugs/`, were of this kind.
A definition of release 0.2 with `lower` also switched all statements of the cluster to that release's functions: one index changed
`power(1.1::float8, 50)` in an unrelated session. Statements were bound up to three times to choose those rules, around a loop that bound them again for each key error.

## Options for the format

None was timed. They were compared by reading.

| Option | Verdict |
| --- | --- |
| The parser's protobuf tree | Its field numbers and enums change with each major version of PostgreSQL. |
| The logical plan | It has lost the syntax (`BETWEEN`, `IN`, full joins and windows are expanded), so it needs a full deparser, and would freeze the optimizer's input. |
| A syntax tree of our own | A second copy of every node type, a converter and a deparser. |
| Text with symbols such as `$1`, parsed for printing | Every catalog query and table layout would call the C parser. |
| **Text fragments and references** | Printing is concatenation. The binder reads the same text with unambiguous names. |

The references are found by replacing each resolved name with a random placeholder, formatting once, and splitting. Since the binder's text is valid in the
format of 0.3, a cluster at version 3 refuses only the rename of a label under a view.

Migrating a table with three definitions took 0.54 ms (`BenchmarkMigrateTable`, one run on a busy machine). A gateway pays that at its start until the bound form is stored.

## Options for the old functions

| Option | Verdict |
| --- | --- |
| A variant in the SQL, such as `ordex_0_2.lower` | PostgreSQL would refuse the dump, and ORMs would see a changed index. The variant is a field, and dumps keep their list. |
| Statements on a legacy table follow it | `SELECT lower(email)` would depend on an index. |
| Statements follow PostgreSQL and ignore the index | Each login would scan its table during a rolling upgrade. |
| Rebuild at `admin upgrade` only | The same until then, and for ever if two rows are now equal. |
| **Follow PostgreSQL, use the index for provably equal lookups, and rebuild it online** | The variants of `lower` agree on any value without one of 54 letters, which a plan probe tests. |

A legacy `CHECK (factor = power(...))` refused the values that statements now compute, so it accepts either variant.
For a `CHECK` of 0.1 with `\w`, a third variant would have weakened those of 0.2, whose descriptors are the same. An update may keep its stored values instead.

## Wrong guesses

- That the server could recognize an old dump by its first line. psql does not send it. Only the layout of a statement is left, and a hand-written
  `CHECK` can have it too. So the layout selects only behavior whose alternative is an error or a frozen `'now'`, and never a function variant.
- That `*` can always be spelled out. It cannot for duplicate names or a join's alias list, so those relations print as subqueries once their columns change.
- That dependent columns can always be added to `GROUP BY` for such a subquery. A `json` column cannot, so that view is refused.
- That parentheses around every nested cast, as PostgreSQL prints them, are harmless. The second dump then differed from the first, so only a default's root has them.
