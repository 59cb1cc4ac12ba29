# Derived sequence names broke dumps

- **Found by** an independent tester of operations (a model).
- **Symptom.** A dump of tables from cdcf252 failed, or set one sequence twice.
- **Cause.** Those tables store no sequence name, and the derived one could be too long or taken. Two new sequences of one table could also get the same shortened name.
- **Fix.** Loading a catalog gives each such sequence a free name, which the table's next change stores. New names avoid those of the same table.
- **Test.** `TestDerivedSequenceNamesAreValidAndUnique`, `TestShortenedNamesAndNarrowedBoundsOfSequencesAreRestored`.
- **Cost.** One pass over the sequences for each catalog version. Not timed.
