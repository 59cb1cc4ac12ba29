# The check of a foreign key deadlocked although the tables were locked in order

- **Found by:** An independent tester of transactions (a model).
- **Symptom:** One transaction locked an order and then a product. Another inserted an item that referenced both in that order, and one of
  them got 40P01.
- **Cause:** The insert's lock calls took every parent that was available, and kept those locks while a query waited for another. That query
  is a statement of its own, so no restart could release them.
- **Fix:** If one of several parents is not available, the call's locks are released, and the statement's own keys are locked again without
  them. No parent is locked early if an earlier constraint needs a query.
- **Test:** `a child that waits for one parent holds no later one` in `sql/transaction/testdata/foreign_keys.txt`.
- **Cost:** Two more round trips if one of several parents is locked, missing or newer than the snapshot. Constraints that follow one to a
  unique key are checked by queries. Neither was timed.
