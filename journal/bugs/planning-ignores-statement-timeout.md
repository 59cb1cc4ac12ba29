# Planning ignored statement_timeout

- **Found by:** an independent tester of clients (a model).
- **How it showed:** A query with 10,000 ORDER BY expressions planned for minutes, despite a timeout of 1 s.
- **Cause:** The planner never looked at the statement's context.
- **Fix:** Each reservation of plan memory checks for cancellation, and the binder of keys and the search for each query's plan make one.
- **Test:** `testTimeoutEndsPlanning`.
- **Cost:** None measured. Binding n keys still takes time that grows with the cube of n, and the passes after the search have no check.
