# The source accepts nextval of a sequence that is created after the cutover

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A sequence that was created in both databases after `cutover --failback` gave the same value in both. `verify` and `failback` then reported success.
- **Cause:** Only the cutover [alters the sequences](source-accepts-nextval-after-cutover.md). A later `setval`, `RESTART WITH` or `INCREMENT` in the source also ends that for its sequence.
- **Fix, in part:** A repeated `cutover` fences the sequences that are in both databases by then. It restores a changed one, with its new value, and fences it again.
  Until then, `verify` and `failback` fail if such a sequence has been called and has no value of the fence. That `cutover` reports the same before it fences, and so ends their refusal.
- **Open:** The time until then. The source cannot tell whether a new sequence will also be in Ordex, and one that is only there must keep its values. No trigger fires at `setval`.
  These uses leave a state that a harmless history leaves too, and are not reported:
  - One `nextval` after a `RESTART` at the very value at which the fence had exhausted the sequence.
  - A last value that is in a column of the sequence, if that is in a later table, or if `log_cnt` is 0. The latter also follows `setval(..., max(id))`.
  - Any use after the fence was dropped by hand, or of a sequence that the role of `migrate` does not own.
- **Rejected, without a trial:** An event trigger that fences every new sequence, which would stop one that is only in the source.
  [Renaming the sequences](../decisions/fence-of-sequences.md) would not stop a later one either.
  Reporting only a `log_cnt` above 0, which proves a `nextval`. It is also 0 after each 33rd call, after a crash and after `ALTER SEQUENCE`.
  Advancing Ordex's sequence in a repeated `cutover`, which would have to lock out the application's `nextval`.
- **Test:** `TestRepeatedCutoverFencesLaterSequences`, `TestRepeatedCutoverFencesChangedSequences` and `TestValuesOfBothDatabasesAreReported`, seen to fail without the fix, and
  `TestSequenceChangesWithoutSharedValuesAllowFailback`. For the rest `source_accepts_nextval_of_later_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** A repeated `cutover`, `verify` and `failback` list the sequences of both databases up to twice more. After a `setval` in the source, `verify` can fail until `cutover` is repeated.
  So can `failback`, [unless Ordex has reached that value](failback-refuses-harmless-setval.md). Both also fail after the source has filled a new column of a migrated table from a later sequence.
