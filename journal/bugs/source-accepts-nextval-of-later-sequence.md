# The source accepts nextval of a sequence that is created after the cutover

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A sequence that was created in both databases after `cutover --failback` gave the same value in both.
- **Cause:** Only the cutover [alters the sequences](source-accepts-nextval-after-cutover.md). A later `setval`, `RESTART WITH` or `INCREMENT` in the source also ends that for its sequence.
- **Fix, in part:** A repeated `cutover` fences the sequences that are in both databases by then.
- **Open:** The time until then, and a changed value or increment. The source cannot tell whether a new sequence is also in Ordex, and one that is only there must keep its values.
- **Rejected, without a trial:** An event trigger that fences every new sequence. A new column with its `nextval` as the default would then get other values than in Ordex, which
  fails the failback, and a sequence that is only in the source would stop working.
  [Renaming the sequences](../decisions/fence-of-sequences.md) would not stop a later one either.
- **Left to try:** Fencing a changed sequence again in a repeated `cutover`.
- **Test:** `TestRepeatedCutoverFencesLaterSequences`, seen to fail without the fix, and for the rest `source_accepts_nextval_of_later_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** A repeated `cutover` lists the sequences of both databases.
