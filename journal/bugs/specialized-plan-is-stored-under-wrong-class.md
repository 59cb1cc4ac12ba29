# A specialized plan could be stored under the wrong class

- **Found by:** An independent tester of queries (a model) by reading, and one of clients (a model) on a cluster.
- **Symptom:** After a timeout during planning, later executions whose condition fails returned all rows.
- **Cause:** The cache evaluated a plan's probes again after planning. A cancellation in between changes their outcome.
- **Fix:** Each probe keeps the class for which the optimizer made the plan.
- **Test:** `TestPlanIsStoredUnderTheClassesThatItWasMadeFor`.
- **Cost:** None.
