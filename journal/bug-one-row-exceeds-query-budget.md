# One row exceeds a query's budget

- **Found by:** An independent tester of the memory fixes (a model). It is the rest of [that bug](bug-computed-values-exceed-query-budget.md).
- **Symptom:** Under a budget of 1 MB, a query returns a row of 10 MB.
- **Open:** A strict bound would refuse stored rows of 4 MiB and the documented values of 16 MiB.
- **Test:** `one_row_exceeds_query_budget.py` in testing/knownbugs, an expected failure.
