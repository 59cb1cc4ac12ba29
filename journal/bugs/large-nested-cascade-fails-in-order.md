# A large nested cascade fails in its order

- **Found by:** The developer of [the faster report of violations](violation-of-foreign-key-action-is-reported-slowly.md) (a model).
- **Symptom:** If actions change over 2,048 rows that have actions themselves, and those succeed only in PostgreSQL's order, the statement fails. Nothing wrong is stored.
- **Open:** Keeping that order took one statement for each row, and so delayed real violations by minutes. Each changed row would have to carry the number of its parent's row.
- **Test:** `large_nested_cascade_fails_in_order.py` in testing/knownbugs, an expected failure.
- **Cost:** None.
