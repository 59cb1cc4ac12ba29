# An import never ended if a default gave 55000

- **Found by:** An independent tester of the fixes to defaults (a model).
- **Symptom:** It sent its input again without end, and printed no error.
- **Cause:** The client took every 55000 for a change of the job's state.
- **Fix:** An error that names a line of the input ends the import.
- **Test:** `testDefaultOfUnusedSequence` in `tools/importer`.
- **Cost:** None.
