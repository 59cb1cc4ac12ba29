# `admin recover` reports success while another group is lost

- **Found by:** `TestRecoveryAfterCutoverIsReported`, which failed once in CI on an overloaded machine.
- **Symptom:** After a successful recovery, "no replica of group 1 answered" for over two minutes. With writes to all groups just before the survivor stopped, 7 of 45 runs of that
  test's fixture ended with a group that needed another recovery. The logs of the CI run were not kept, so that it had this cause is an inference.
- **Cause:** The command recovers the groups of its plan, and never looked at the others again. From reading: meta's collector raises a required position from a group's last report, up to
  500 ms later on an idle machine and also if the store is gone, so a group can be complete in the plan and lag after it. A group can also be unreachable in the plan, while its store starts.
- **Fix:** `Recover` plans again at its end, and fails with the name of a group that lags. The next run reports that group. The fixture also waits for a plan without unreachable groups.
- **Rejected:** Recovering the other group in the same run, since the operator has not seen its report.
- **Test:** `TestRecoveryReportsALostGroupThatItsPlanOmits`.
- **Cost:** One more inspection of all groups, which waits 5 s for a store that does not answer.
