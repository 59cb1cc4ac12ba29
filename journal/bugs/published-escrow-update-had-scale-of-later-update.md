# A published escrow update had the scale of a later one

- **Found by:** An independent tester of recent fixes (a model), by comparing slots with PostgreSQL's.
- **Symptom:** A transaction added 0.5 and then 0.125 to a `numeric` without a declared scale. The slot showed 0.500 for the first update.
- **Cause:** The decoder subtracts the later updates from the committed value, and a difference has the larger scale.
- **Fix:** It drops the trailing zeros that the transaction's total can have caused, down to the scale that the statement saw.
- **Test:** `TestRebaseOmitsTheScaleOfLaterUpdates`.
- **Cost:** An intermediate value can lack trailing zeros that only a concurrent update has added. No record has those.
