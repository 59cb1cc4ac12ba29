# A step that is undone during its report shifts a past read

- **Found by:** An independent tester of recent fixes (a model), through occasional failures of a new test.
- **Symptom:** The clock stepped forward, and was set back while a node's report of that step was on its way to meta. A read at a time of the step later had a commit from after it.
- **Cause:** The node took the reply for proof that the leader had logged the stepped time, although the leader had read its clock only after the step back.
- **Fix:** The node reads its clock again after the reply. If that has been set back, the next report has the step as undone.
- **Failed:** That alone left 9 of 20 runs wrong when meta had been down, since the new leader [ignored the long step](step-of-isolated-gateway-refuses-past-reads.md) as one that it would have seen.
  The node now also discards that reply's count of reading gaps.
- **Test:** `TestForwardStepThatIsUndoneDuringItsReportIsRefused`, and `TestLongForwardStepDuringDowntimeOfMetaRefusesOnlyThePassedTimes` for the second part.
- **Cost:** A forward step of only the node's clock that is undone during its first successful report is taken for meta's.
