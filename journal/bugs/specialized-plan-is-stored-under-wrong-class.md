# A specialized plan could be stored under the wrong class

- **Found by:** An independent tester of queries (a model), by reading.
- **Symptom:** None was seen on a cluster. A plan without a filter could serve executions that need the filter.
- **Cause:** The cache evaluated a plan's probes again after planning. A cancellation in between changes their outcome.
- **Fix:** Each probe keeps the class for which the optimizer made the plan.
- **Test:** `TestPlanIsStoredUnderTheClassesThatItWasMadeFor`.
- **Cost:** None.
