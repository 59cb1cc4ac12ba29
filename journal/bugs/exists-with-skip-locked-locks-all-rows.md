# EXISTS with SKIP LOCKED locked all rows

- **Found by:** An independent tester of the planner (a model).
- **Symptom:** Other workers found an empty queue.
- **Cause:** The batch of locks is sized by the LIMIT, and EXISTS had none.
- **Fix:** An EXISTS that locks gets LIMIT 1.
- **Test:** `TestSubqueryLocksTheRowsThatItSelects` in `sql/session`.
- **Cost:** None.
- **See also:** [An outer LIMIT had the same fault](outer-limit-does-not-bound-row-locks.md).
