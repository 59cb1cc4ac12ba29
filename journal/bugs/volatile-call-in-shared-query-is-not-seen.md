# A volatile call in a shared query was not seen from outside it

- **Found by:** An independent tester of clients (a model). Release 0.4 has it too.
- **Symptom:** `UPDATE coupons SET code = (WITH RECURSIVE ... random() ... coupons.length)` gave 100 rows two codes. A view whose `WITH` query has `random()` and two uses lost and repeated rows in a `FULL JOIN`, and a `WITH` query over it gave each use other rows.
- **Cause:** A shared query ran once for each value of its inputs. A query that only scanned one counted as deterministic, although each binding of its text had a shared query of its own.
- **Fix:** The query that defines a correlated, volatile shared query numbers its executions, and that number is a further input. A volatile input of a `FULL JOIN` in a correlated subquery gets it too. Executions then take turns, so the rows of the last one can be dropped.
  Two bindings are shared if the second has such a query of its own. A view in a `FULL JOIN` is shared like a subquery, so a volatile one is no longer refused.
- **Rejected:** Calling every scan of a volatile query volatile. An uncorrelated one is constant, and the inputs of a `FULL JOIN` would be refused.
- **Test:** The last two groups of `repetition.sql` in `testing/differential`, which fail without the fix.
- **Cost:** The reads of such a subquery are not batched across outer rows (not timed). If it also locks rows, it keeps memory for each execution.
  A `FULL JOIN` with a volatile shared query in its `ON` clause or in a lateral subquery is refused, as for any other volatile call there.
