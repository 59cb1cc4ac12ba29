# `regclass` and the like are types, with OIDs as values

**Problem.** A cast to `regclass` gave an OID or a name, and the binder converted one to the other where it recognized the expression.
Testers kept finding constructs that it did not recognize: [subqueries](../bugs/view-compares-regclass-of-subquery-by-readers-path.md),
[`text(x)`](../bugs/text-call-keeps-regclass-type.md), [`= ANY`](../bugs/restored-view-misses-regclass-column-in-array.md), `coalesce` and `UNION`.

| Option | Outcome |
| --- | --- |
| Side tables in the binder, by slot and by expression | Built for 0.3. It caused two of the three bugs above. |
| A value that holds both OID and name | Not built. Joins and index keys against `oid` would each need a conversion. |
| A new `Kind` for each type | Not built. Key encodings and stores would have to know six more kinds. |
| A variant of `oid` in `types.Type` | Chosen. Comparisons, keys and pushed-down filters see an `oid`. Only the text form and the casts differ. |

The text form needs the catalog, so `types.Environment` has a resolver. A literal of a view carries its own, for the view's search path.

Results and the stored columns of views remain `text`, so neither clients nor formats change. The cast to `text` is implicit, unlike in
PostgreSQL, because stored views rely on it. As in PostgreSQL, such values now sort by OID, and a compared literal that names nothing is an error.
