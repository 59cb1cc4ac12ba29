# A step back during a long downtime of meta shifts a past read

- **Found by:** A developer (a model), as what [the reports of clocks](clock-step-before-crash-of-meta-shifts-past-read.md) leave. An independent tester (a model) showed it on real processes.
- **Symptom:** All meta members were down for 70 s, and the clock was set back by 140 s. A read at a time 5 s into the downtime had a commit from after it.
- **Cause:** A run of the clock needs a sample in every minute, and meta recorded the reported period as two samples. So it covered only the last minute.
  The period also ended at a lower bound of the old clock, which left out the last thousandth of the downtime.
- **Fix:** A report says for how long its sender has continued the old clock. The period reaches that far back, and its last sample has a flag that continues the run across the gap.
  Once the lower bound has proved a step, the period ends at the upper bound. Without a step, a report still records nothing.
- **Rejected:** A sample or a commit for each minute. An interval of the change log holds ten chunks, and an archive 256 runs, so either only raises the limit.
  Taking the whole lead of the old clock for passed would refuse a year after a jump by a year is corrected.
- **Remains, by the code:** A restore that starts within a second of the election can precede the reports. That was not reproduced. An archiver that waits for them would lag by 2 s after each election.
  A step back by less than a thousandth of the downtime cannot be told from drift.
- **Test:** `TestStepBackDuringLongDowntimeOfMetaIsRefused`, `TestLongForwardStepDuringDowntimeOfMetaRefusesOnlyThePassedTimes` and `TestCutKeepsARunWithALongGap`.
  `TestLongDowntimeOfMetaWithoutAStepRefusesNoLaterTime` is their control.
- **Cost:** A flag in the samples of cluster version 5. After a step, up to 30 s more before the reported period and a thousandth of its length after it are refused.
