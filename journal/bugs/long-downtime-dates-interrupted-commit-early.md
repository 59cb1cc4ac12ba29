# A long downtime of meta dates an interrupted commit too early

- **Found by:** An independent tester of the fixes to past reads (a model). No release has it.
- **Symptom:** All meta members were killed during commits, and were down for 70 s. A read at a time 65 s into that downtime was accepted, with the interrupted commits. The manual refuses it.
- **Cause:** `buildUncertainSamples` marks only the first minute as passed twice. The rest was shorter than a minute, so it was no gap either.
- **Fix:** It marks the whole period, unless the rest is a gap.
- **Rejected:** Marking every period whole. If the clock jumped by a year during the downtime and was then corrected, that year would be refused.
- **Second find:** After a downtime of over two minutes, the first second of the gap was readable, and had the interrupted commits. Another independent tester (a model) found that.
  `FindOverlap` now counts a gap that follows an ambiguous period as part of it, and a sample at the election ends that gap.
- **Failed:** Beginning the gap within the marked period refused that second in 3 of 3 runs. But the error for an earlier time names it as the nearest that works, so
  `TestTimeOfACommitThatItsLeaderDidNotCompleteIsRefused` failed.
  Without the sample at the election, the archive's gap ended before meta's, and that test failed in 98 of 100 runs.
- **Test:** `TestAllTimesBetweenAnInterruptedCommitAndTheElectionAreRefused`, seen to fail without the fix. On real processes, the times 65 and 69 s into the downtime now give 72000.
  `TestTimeOfACommitThatItsLeaderDidNotCompleteIsRefused` reads and restores the first second of the gap, and was seen to fail without the second fix.
- **Cost:** Up to another minute in which nothing could commit is refused.
