# A volatile LIMIT or OFFSET was evaluated several times

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `ORDER BY price OFFSET floor(random() * n) LIMIT 1` returned no row in about a third of its runs. `OFFSET nextval('turns')` skipped every other value.
- **Cause:** The stores' top-N, the demand for rows and the batch of row locks each evaluated the bounds again, and kept the rows for their own value.
- **Fix:** Volatile bounds are not pushed to the stores, and are evaluated once for each group, as correlated ones are.
- **Test:** The queries of `agents` in `evaluation.sql`, which fail without the fix.
- **Cost:** Such a query sorts all its rows at the gateway (not timed).
