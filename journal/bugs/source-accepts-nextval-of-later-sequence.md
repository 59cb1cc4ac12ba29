# The source accepts nextval of a sequence that is created after the cutover

- **Found by:** An independent tester of recent fixes (a model).
- **Symptom:** A sequence that was created in both databases after `cutover --failback` gave the same value in both.
- **Cause:** Only the cutover [alters the sequences](source-accepts-nextval-after-cutover.md). A later `setval`, `RESTART WITH` or `INCREMENT` in the source also ends that for its sequence.
- **Open:** No fix was built. The source cannot tell whether a new sequence is also in Ordex, and one that is only there must keep its values.
- **Left to try:** Letting a repeated `cutover` fence the sequences that are in both databases by then.
- **Test:** `source_accepts_nextval_of_later_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
