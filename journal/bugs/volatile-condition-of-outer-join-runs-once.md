# A volatile condition of an outer join ran once for all rows

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `orders LEFT JOIN coupons ON code = 'WELCOME' AND random() < 0.5` gave the coupon to all orders or to none.
- **Cause:** `ON` belongs to the nullable side. Without a column of the other side, that could start the join order, or become an inner join or a test that runs once.
- **Fix:** A left join with a volatile term that does not read the nullable side stays one, and follows the joins before it. [A later fix](volatile-condition-makes-a-join-quadratic.md) lets it become an inner join if the term reads the preserved side. PostgreSQL too can evaluate a term that reads only the nullable side once for each of its rows.
- **Test:** The queries of `ON` in `repetition.sql` in `testing/differential`, which fail without the fix.
- **Cost:** Such a join has fewer plans (not timed).
