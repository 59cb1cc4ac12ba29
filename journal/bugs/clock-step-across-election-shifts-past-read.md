# A step of the clock between two meta leaders shifts a past read

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** After 12 idle seconds, meta restarted with a clock 8 s behind, and a table's rows were deleted. A read at a time before the restart had none of
  them.
- **Cause:** No replicated sample of the clock covered the idle period, so the new leader could not detect the step.
- **Fix:** While the history is in use, an idle leader logs its time at least every second, without a commit. A successor whose clock is behind that entry
  records a step up to a second after it, so those times are refused.
- **Open:** A successor whose clock starts within the second after that entry cannot tell whether its predecessor's had passed that time. With equal clocks, that
  is so after every quick election. It would have to wait out that second, or refuse it, at each failover. A time that has been read is safe, since the read leaves a sample.
- **Test:** `TestIdleTimeThatTwoLeadersPassedIsRefused`, and the expected failure `clock_step_across_election_shifts_past_read` for the rest.
- **Cost:** Up to two log entries a second in an idle cluster with a retention or a slot.
