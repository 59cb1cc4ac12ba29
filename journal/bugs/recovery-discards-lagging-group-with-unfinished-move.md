# A recovery discarded the rows of a lagging group that had an unfinished move

- **Found by:** An independent tester of the fixes to recovery (a model), with random lost histories on real processes.
- **Symptom:** Meta was lost during a scatter, and two groups needed their own confirmation. 5,250 of 6,000 old rows remained, although all stores had returned.
- **Cause:** The search takes a lagging group for an outdated copy of a whole range if another group has one of its keys. Both ends of an unfinished move have such keys, so the group
  also lost what earlier moves had given to it. That was derived from the code, and a unit test shows it; the run that lost the rows depends on timing.
- **Fix:** The comparison skips the spans of unfinished moves between the two groups.
- **Test:** The case "moved, and copying more" of `TestSearchForLostMoves`, which was seen to fail without the fix.
- **Cost:** None.
