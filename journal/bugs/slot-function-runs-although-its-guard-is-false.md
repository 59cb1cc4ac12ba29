# A slot function ran although its guard was false

- **Found by:** An independent tester of logical replication (a model).
- **Symptom:** `SELECT * FROM pg_drop_replication_slot(...) WHERE EXISTS (...)` dropped the slot although the test failed. Other volatile functions in `FROM` ran too.
- **Cause:** An uncorrelated `EXISTS` or `IN` became a semi-join, which the optimizer could place after the function.
- **Fix:** In a query that joins a volatile relation, such a test stays a condition that precedes all joins.
- **Test:** `publisher/testdata/slot_calls.sql`
- **Cost:** None.
