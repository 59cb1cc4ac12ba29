# HAVING, windows and GROUPING read another key of a FULL JOIN than PostgreSQL

- **Found by:** An independent reviewer of the fixes to SQL (a model).
- **Symptom:** `SELECT k FROM a FULL JOIN b USING (k) GROUP BY GROUPING SETS (k, coalesce(a.k, b.k)) HAVING coalesce(a.k, b.k) > 2` gives NULL, and 3 in PostgreSQL.
- **Cause:** A defect of PostgreSQL 14 and 18, whose results contradict each other. With `c` for the `COALESCE`:
  - `SELECT k, c ... HAVING c > 2` returns a row whose `c` is NULL, and `HAVING c IS NULL` only rows whose `c` is not. By its manual, `HAVING` eliminates the rows that do not satisfy the condition.
  - `GROUPING(c)` is 1 in exactly the rows that have a value of `c`. By its manual, that means "not included in the grouping set".
  - `ORDER BY 2` does not sort by the second column.
  - The same condition in an outer query gives Ordex's row, and so does grouping by two columns of a subquery.
- **Fix:** None. Each clause of Ordex [reads the key that is written as it is](grouping-sets-confuse-using-column-and-coalesce.md), as PostgreSQL's select list does. docs/sql.md lists the difference.
- **Rejected:** Refusing such grouping sets, whose results are right.
- **Test:** `TestAllClausesReadTheSameKeyOfAFullJoin`.
- **Cost:** None.
