# A statement did not see its own set_config

- **Found by:** An independent tester of clients (a model).
- **Symptom:** A view on `current_setting` returned the previous tenant's rows.
- **Cause:** Conditions on settings were decided before the query started, and uncorrelated subqueries ran first.
- **Fix:** Neither happens in a statement that calls `set_config`, and a subquery that reads a setting keeps its guard.
- **Test:** `keys.sql` in `testing/differential`.
- **Cost:** Not timed.
