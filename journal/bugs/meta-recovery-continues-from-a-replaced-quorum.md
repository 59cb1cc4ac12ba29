# A recovery of meta continued from a quorum that had been replaced

- **Found by:** An independent tester of the fixes to recovery (a model).
- **Symptom:** While meta's survivor was down, stores of a group were replaced, and ranges moved to it. During `admin recover` the sources and the successors were silent. All three replaced
  stores ran, or returned first, or two had only been paused. 900, 850 or 1,000 of 1,200 old rows remained after all stores had returned, and no report named the loss.
- **Cause:** [The survey](meta-recovery-continues-from-two-replaced-replicas.md) trusted a group if all its recorded stores answered, or none, or if it had a leader, which two replaced replicas can elect.
- **Fix:** While some group cannot name its destinations, the last voters in the log of the best replica must all answer. Otherwise the group needs a confirmation of its own,
  whichever replicas return. So does a silent group, if one on other stores lacks a majority.
- **Failed attempt:** With only the survey changed, 3,334 of 4,000 rows remained in one of seven runs. The second report named a replaced replica, although the successors had returned.
  Meta now assigns a closed group to its best replica, and a confirmation continues from a better one than that of its report.
- **Test:** `TestRecoveryWaitsForTheSuccessorsOfAReplacedQuorum`, each of whose cases was seen to fail without the fix.
- **Cost:** Such a group stays closed until the search ends, and its report says that it lacks an entry, even if every store has returned. A silent voter has that effect while another group
  lacks a majority, after a lost shrink, and before cluster version 5.
