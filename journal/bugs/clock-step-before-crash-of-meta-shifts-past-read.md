# A step of the clock just before a crash of all of meta shifts a past read

- **Found by:** An independent tester of the fixes to meta (a model), as the remainder of [another bug](new-meta-leader-logged-its-time-late.md). Another one showed it on real processes.
- **Symptom:** The clock of an idle cluster stepped forward by 5 s, a time was noted, and all meta members were killed at once. They restarted with the clock set back. A read at the noted time had a later commit.
- **Cause:** An idle leader logs its time about twice a second. No entry had a time after the step, so the next leader cannot know that the clock has passed those times before.
- **Open.** Logging more often only shortens the period. A fix needs a record of the clock that outlasts meta, such as one in the gateways, and none was tried.
- **Test:** `clock_step_before_crash_of_meta_shifts_past_read.py` in testing/knownbugs, an expected failure.
