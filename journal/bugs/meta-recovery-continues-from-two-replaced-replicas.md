# A recovery of meta continued from two replicas that had been replaced

- **Found by:** An independent tester of the fixes to recovery (a model), as a lead.
- **Symptom:** While meta's survivor was down, two stores of a group were replaced, and ranges moved to it. During `admin recover` only those two ran, and the sources were silent or had
  restarted. 799 or 900 of 1,200 old rows remained after all stores had returned.
- **Cause:** The survey trusted two replicas as a majority, unless a source named a later position. A restarted source had that position only in entries that it had not applied.
- **Fix:** A replica without a leader reads the destinations from its log. Two replicas without a leader need another entry if the third is silent, and some group cannot name its
  destinations: it lacks a majority, lags itself, or was dropped.
- **Failed attempt:** Without the case of a group that lags itself, 1,000 rows remained. Two such groups had moved keys to a third on the same stores.
- **Test:** `TestRecoveryWaitsForTheSuccessorsOfTwoReplacedReplicas`, which was seen to fail without the fix.
- **Cost:** Such a recovery needs a second run. [Other replaced replicas](meta-recovery-continues-from-a-replaced-quorum.md) still passed.
