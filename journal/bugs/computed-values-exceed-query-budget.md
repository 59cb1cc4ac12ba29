# Computed values ignored a small query budget

- Found by: an independent tester of the documented limits (a model).
- Symptom: with `ordex.query_memory_budget` at 1 MB, a statement held 60 MB of function arguments, and another returned a row of 30 MB.
- Cause: the limits of 128 MiB and 32 MiB were independent of the budget.
- Fix: they now fall with the budget: computed values may take 8 times the budget but at least 32 MiB, and a row 4 times but at least 16 MiB. Beyond that the error is 53200.
  Counting them in the budget itself was rejected: a budget of 1 MB could then not read or update a stored row of 4 MiB, and the default one would refuse documented values of 16 MiB.
  So one row and its values can still exceed the budget, up to these limits. The pool pays for them.
- Test: `TestLargeValuesAreReserved`.
- Cost: none at the default budget.
