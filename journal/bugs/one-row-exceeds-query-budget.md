# One row exceeds a query's budget

- **Found by:** An independent tester of the memory fixes (a model). It is the rest of [that bug](computed-values-exceed-query-budget.md).
- **Symptom:** Under a budget of 1 MB, a query returns a row of 10 MB.
- **Cause:** The row that is being computed or sent has a limit of its own, and the gateway's pool pays for it.
- **Fix:** No row, and no value that a function builds, may be larger than the budget, also in `COPY FROM`. The default budget equals the largest value, and holds the
  old, new and returned versions of a stored row. The working memory of functions lost its minimum of 32 MiB. Dumps raise their budget to 64 MB.
- **Rejected:** Charging the row, its output encoding and that working memory together with the buffers. Their reservations allow for several copies,
  so the default budget could no longer return a stored row of 4 MiB (4 MiB read, and 12 MiB reserved for output). The pool still pays for them.
- **Test:** `TestRowAboveBudgetIsRefused` and `TestRowAboveDefaultBudgetIsDumped`.
- **Cost:** A statement with such a row needs a larger budget.
