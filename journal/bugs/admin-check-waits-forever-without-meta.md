# `admin check` waited forever once meta was lost

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** Meta was killed while the stores read their files. The command then neither ended nor printed anything.
- **Cause:** The steps of `admin` that read rows opened their client without a timeout.
- **Fix:** That has the timeout of every other call to meta, 15 s.
- **Test:** `TestReadingStepFailsWithoutMeta`, which was seen to fail without the fix.
- **Cost:** A command fails, and must be run again, if meta serves nothing for 15 s at that step.
