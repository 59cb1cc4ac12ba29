# A volatile expression was evaluated twice

- **Found by:** An independent tester of queries (a model).
- **Symptom:** `SELECT random() * 100 ... ORDER BY random() * 100` was unsorted, and a recursive term evaluated a volatile WITH
  query in each iteration.
- **Cause:** Each literal was a parameter of its own, so the key matched no item. The plan of an iteration assumed that it runs
  once.
- **Fix:** A repeated key with a volatile call keeps its literals, and is bound once. An iteration with such a subquery is planned
  as repeated.
- **Test:** `keys.sql` in `testing/differential`, and `rewrites.sql`.
- **Cost:** Statements that differ in those literals do not share a plan.
