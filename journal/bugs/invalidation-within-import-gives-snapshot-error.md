# A slot that is invalidated within an import gives 72000

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A consumer was blocked within an import until its slot was invalidated. When it continued, it got 72000 "snapshot too old" instead of the documented 55000 with the reason.
- **Cause:** Only the slot pins the snapshot of the imported rows, so the next page failed before the decoder asked meta for the slot's state.
- **Fix:** After that error, the decoder asks meta and returns the slot's error.
- **Test:** `TestInvalidationWithinAnImportGivesItsReason`.
- **Cost:** One call to meta after the error.
