# One row exceeds a query's budget

- **Found by:** An independent tester of the memory fixes (a model). It is the rest of [that bug](bug-computed-values-exceed-query-budget.md).
- **Symptom:** Under a budget of 1 MB, a query returns a row of 10 MB.
- **Cause:** The row that is being computed or sent has a limit of its own, and the gateway's pool pays for it.
- **Open:** At the default budget, a strict bound would refuse the documented values of 16 MiB. A strict bound for smaller budgets alone was not built: it would leave
  the excess at the default, and refuse statements that d01c3c0 documents as allowed. Under 1 MB, inserting a row of 4 MB works today. Reading or updating it already gives 53200.
- **Test:** `one_row_exceeds_query_budget.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
