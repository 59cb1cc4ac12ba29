# The report of a recovery crashed meta's survivor

- **Found by:** The developer of the fixes to recovery (a model), in earlier testers' scripts. No release has it.
- **Symptom:** `admin recover` lost its connection to the survivor, which had panicked.
- **Cause:** The first entry of a term had begun to read the wall clock, which the copy of the state machine for the report lacked.
- **Fix:** The copy has a clock.
- **Test:** `TestCloneAppliesAnEntryOfALaterTerm`.
- **Cost:** None.
