# A FULL JOIN told a qualified column from the unqualified one

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `SELECT o.region ... GROUP BY region` gave 42803, `DISTINCT` with `ORDER BY` 42P10, and grouping sets returned NULL for the key.
  A `USING` column was refused although both of its sides were grouped.
- **Cause:** The join is a union, which had an output for each column of each table and another for the join's own.
- **Fix:** Outputs that are the same in both branches are merged. The `USING` column has [its own fix](full-join-hides-relations-of-its-columns.md).
- **Test:** The queries of `full_orders` in `reports.sql`.
- **Cost:** None.
