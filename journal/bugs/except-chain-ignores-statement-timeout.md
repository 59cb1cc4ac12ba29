# A chain of EXCEPT ignored statement_timeout

- Found by: an independent tester of stored definitions (a model).
- Symptom: a chain of 900 EXCEPTs was planned for over 10 s after its timeout.
- Cause: normalization never checked for cancellation, and the search did so only on its way into a subquery.
- Fix: both check after each subquery. The passes after the search still do not.
- Test: `TestNormalizationChecksCancellation`.
- Cost: two more checks for each subquery (not timed).
