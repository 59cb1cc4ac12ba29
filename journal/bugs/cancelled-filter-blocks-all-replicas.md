# A cancelled filter kept running on all replicas

- **Found by** an independent tester of storage (a model).
- **Symptom.** After `statement_timeout` had ended a query with an expensive pattern, scans of other tables did not finish.
- **Cause.** A store yielded its core, and noticed a cancellation, only between rows.
- **Fix.** The cancellation points of expressions call the store's scheduler. It moves the request off a shared goroutine, yields the core, or ends the request.
  The evaluator keeps that error, since a prefilter and the selection of rows ignore errors.
- **Test.** `TestFilterOfOneRowYieldsItsCoreAndIsCancelled` in `store/reads`.
- **Cost.** An item that leaves a shared goroutine in the middle of a filter starts again.
