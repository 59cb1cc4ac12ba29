# The failback reverts later options of a sequence

- **Found by:** An independent tester of recent fixes (a model). No release has it.
- **Symptom:** After the cutover, one sequence got `START 1000` in both databases, and another `NO CYCLE`. After the failback, the source had `START 1` and `CYCLE` again.
- **Cause:** The drop of [the fence](source-accepts-nextval-after-cutover.md) restores the bound, start and cycling that the cutover recorded. [Only a changed increment stays](sequences-of-source-are-not-restored.md).
- **Open:** No fix was attempted.
- **Left to try:** Taking these options from Ordex in the failback, since the source cannot tell a user's `NO CYCLE` from that of the fence.
- **Test:** `failback_reverts_later_options_of_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing changed.
