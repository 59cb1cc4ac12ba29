# Meta stalled while a voter ran on its directory from before a recovery

- **Found by:** An independent tester of recovery (a model).
- **Symptom:** With three voters, of which one had a discarded state, meta elected a leader that never committed.
- **Cause:** The first commit waited for a copy on every voter that answers, and the diverged voter was to be admitted only after that commit.
- **Fix:** The first commit does not wait for a voter that `mayWipe` keeps out.
- **Test:** `TestForcedTimelineResumesBesideAVoterOnItsOldDisk`.
- **Cost:** That entry is on two members at first, as if the third were down.
