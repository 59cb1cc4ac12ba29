# An invalid recursive reference ran without end

- **Found by:** An independent tester of schema changes and access (a model).
- **Symptom:** A recursive query that skipped visited nodes with `LEFT JOIN` or `EXCEPT` returned them repeatedly until `statement_timeout`. PostgreSQL gives 42P19.
- **Cause:** The first reference was accepted at any position, although it has only the rows of the previous iteration.
- **Fix:** 42P19 for a reference in a subquery of an expression, on the nullable side of an outer join, in `INTERSECT ALL` or `EXCEPT ALL`, or on the right of `EXCEPT`. An existing view keeps its meaning. The first fix refused such a view when a dump or an upgrade defined it again.
- **Test:** `recursive_references.sql` and `TestDumpedViewKeepsItsRecursiveReference`.
- **Cost:** None.
