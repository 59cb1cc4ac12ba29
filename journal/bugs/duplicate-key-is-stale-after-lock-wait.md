# A duplicate key was outdated after a lock wait

- **Found by:** An independent tester of writes (a model).
- **Symptom:** An UPDATE waited for a transaction that removed the duplicate, and then reported 23505.
- **Cause:** One group's refusal was kept while the flush waited in another.
- **Fix:** A refusal that precedes a wait of the flush is repeated.
- **Test:** `TestLockWaits` in `sql/transaction`: "a duplicate key is checked again after a wait".
- **Cost:** One more prepare in that case.
