# The source accepted writes after the cutover, which were lost

- **Found by:** A review of the documented caveats (a model).
- **Symptom:** A forgotten job kept writing to the source. The manual only warned of it.
- **Cause:** `cutover` inferred from 2 s without a write that none would follow.
- **Fix:** It creates triggers that refuse writes, and then waits for the stream once more. A failed cutover, `cancel` and `failback` drop them.
- **Test:** `TestSourceRefusesWritesAfterCutover` and `TestFailedCutoverLeavesSourceWritable`.
- **Cost:** A trigger for each table, and one more marker in the pause. A rehearsal must drop the triggers afterwards.
