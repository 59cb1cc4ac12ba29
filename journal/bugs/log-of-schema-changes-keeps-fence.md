# A log of schema changes keeps the source read-only

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** With an `ENABLE ALWAYS` event trigger that logs to a table with a serial key, the printed `DROP SCHEMA` always failed with 23505. Once that was fixed, the cutover of a second
  migration succeeded without fencing any sequence.
- **Cause:** The trigger took a value after the cutover had recorded the sequence's state. The second fence repeated the negative keys of the first, and took the violation for a concurrent cutover.
- **Fix:** The state is read after the last `ALTER SEQUENCE`. With such a trigger, a fence starts after the used keys of its range. The error is ignored only if the fence exists.
- **Test:** `TestFenceIsDroppedDespiteLogOfSchemaChanges`.
- **Cost:** Two more queries for each sequence in the pause.
