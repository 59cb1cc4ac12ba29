# A dump of release 0.1 with the maximum ID did not load

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `ordex restore` failed with 22023 if a serial column held the maximum of its type.
- **Cause:** That release ends each table with `RESTART WITH` the highest value plus the increment, which later releases refuse above `MAXVALUE`.
- **Fix:** Under `ordex.dump_mode`, such a value leaves the sequence exhausted.
- **Test:** `TestDumpThatRestartsAboveTheMaximumExhaustsTheSequence`, which fails without the fix.
- **Cost:** None.
