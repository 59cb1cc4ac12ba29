# The record of the clock missed steps and base backups

- **Found by:** An independent tester of the fixes to archives (a model).
- **Symptom:** A step back between two leaders changed the answer for a time that had been read. A listed time before that of its base
  backup was refused. The list omitted all times of a version 4 cluster that continued an archive of version 5.
- **Cause:** An idle period left no replicated sample. The restore chose its base backup by time alone. That writer copied the runs without
  extending them.
- **Fix:** A read of a time after the last sample logs one. The restore chooses the base backup by the run that has the time. Runs name the
  last file that they cover, and are ignored if that is not the current one. A step between leaders remains undetected for a time of an idle
  period that nobody had read.
- **Test:** `TestAnsweredTimeSurvivesAStepBetweenTwoLeaders`, `TestListedTimeBeforeThatOfItsBaseIsRestorable`,
  `TestRunsThatAWriterHasNotExtendedAreIgnored`.
- **Cost:** A read of a time after the last commit takes one entry of meta's log.
