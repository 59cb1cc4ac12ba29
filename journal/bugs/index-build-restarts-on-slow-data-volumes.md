# An index build never ended on slow data volumes

- **Found by:** An independent tester of the fixes for blocked disks (a model).
- **Symptom:** With syncs of over 4 s in `data/`, CREATE INDEX did not end within 150 s. d01c3c0 took 27 s.
- **Cause:** The probe for blocked volumes timed two syncs together. Equally slow stores then counted as blocked in turn, and each closed the calls of the job at once.
- **Fix:** Each sync is timed alone, and a store whose log works closes the calls only after 15 s more.
- **Test:** `TestSlowProbesOfTwoVolumesAreTimedApart` and `TestOnlyALastingBypassClosesTheCallsOfJobs` in `store`. The tester's script failed before the fix, and passed in one run after it.
- **Cost:** A job waits 15 s longer for a blocked data volume: 55 s in one run.
