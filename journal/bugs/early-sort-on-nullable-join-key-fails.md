# A page that is ordered by a nullable join key failed

- **Found by:** An independent tester of clients (a model).
- **Symptom:** `ORDER BY o.customer_id DESC NULLS LAST, o.total LIMIT 5` over a join on that column gave XX000.
- **Cause:** The planner ignores the position of a join key's NULLs, since the join drops them. An incremental sort before the join still met them, and checked the query's order.
- **Fix:** A presorted key has the NULL position of its input.
- **Test:** The query of `page_orders` in `reports.sql`.
- **Cost:** None.
