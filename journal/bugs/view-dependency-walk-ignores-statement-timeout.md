# The walk over the dependencies of a view ignored the timeout

- **Found by:** An independent tester of the core (a model).
- **Symptom:** A query of a view whose `regclass` literals lead to other views by many paths took exponential time, and could not be canceled.
- **Cause:** The walk that lists a query's tables followed every path.
- **Fix:** It visits each view once.
- **Test:** `TestQueryVisitsEachNamedViewOnce`.
- **Cost:** A map for each view that a query names. Not timed.
