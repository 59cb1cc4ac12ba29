# A long downtime of meta dates an interrupted commit too early

- **Found by:** An independent tester of the fixes to past reads (a model). No release has it.
- **Symptom:** All meta members were killed during commits, and were down for 70 s. A read at a time 65 s into that downtime was accepted, with the interrupted commits. The manual refuses it.
- **Cause:** `buildUncertainSamples` marks only the first minute as passed twice. The rest was shorter than a minute, so it was no gap either.
- **Fix:** It marks the whole period, unless the rest is a gap.
- **Rejected:** Marking every period whole. If the clock jumped by a year during the downtime and was then corrected, that year would be refused.
- **Test:** `TestAllTimesBetweenAnInterruptedCommitAndTheElectionAreRefused`, seen to fail without the fix. On real processes, the times 65 and 69 s into the downtime now give 72000.
- **Cost:** Up to another minute in which nothing could commit is refused.
