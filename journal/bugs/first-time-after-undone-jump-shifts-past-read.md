# The first time after a jump that is undone shifts a past read

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** The clock stepped forward by 200 s, `now()` was noted, and the step was undone after 5 s. Once the clock had passed that time again, a read at it had a later commit.
- **Cause:** A jump of over a minute ends a run of the clock, and the next began only at the first sample after it. The times between the jump and that sample were in no run, so their second passage counted as the only one.
- **Fix:** The leader compares each reading with its monotonic clock, and samples the earliest time at which its clock can have continued after a step of over 15 s.
- **Test:** `TestFirstTimeAfterAnUndoneJumpIsRefused`.
- **Cost:** One commit after such a step.
