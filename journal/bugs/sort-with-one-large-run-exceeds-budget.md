# A sort with one large run exceeded the budget

- Found by: an independent tester of the remaining known issues (a model).
- Symptom: a sort whose first key an index provides got 53200 if one value of that key had most rows.
- Cause: only a sort of the whole input could take passes, and the planner chose that by the average run.
- Fix: a run that fails to fit is divided into passes like a whole input. Each pass starts the input again and skips the earlier runs by their keys, so it relies on the same rows but not on their order within a run.
  After 32 restarts no further run is divided.
- Test: `TestWideRowsGiveSameResultUnderSmallBudget`.
- Cost: none for runs that fit.
