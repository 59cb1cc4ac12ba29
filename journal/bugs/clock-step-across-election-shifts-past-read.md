# A step of the clock between two meta leaders shifts a past read

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After 12 idle seconds, meta restarted with a clock 8 s behind, and a table's rows were deleted. A read at a time before the restart had none of
  them.
- **Cause:** No replicated sample of the clock covers the idle period, so the new leader cannot detect the step.
- **Open:** A time that has been read leaves a sample. One that nobody has read before the step does not.
- **Left to try:** Sample an idle clock every second, which enlarges the history.
- **Test:** `clock_step_across_election_shifts_past_read.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
