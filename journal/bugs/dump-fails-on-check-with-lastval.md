# A CHECK that calls lastval() failed the dump

- **Found by:** an independent reviewer of the fixes to dumps (a model).
- **Symptom:** `ordex dump` failed with 55000 for the whole database.
- **Cause:** Since f760856 the dump evaluates each mutable `CHECK`, and took only a few codes for failures of the condition.
- **Fix:** The dump and the restore list the codes of the server's state instead. Any other leaves the constraint `NOT VALID`, with a warning.
- **Test:** `TestCheckThatNeedsSessionStateDoesNotFailDump`.
- **Cost:** None.
