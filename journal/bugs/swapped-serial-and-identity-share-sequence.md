# Tables that were created first share a sequence after a swap of their names

- **Found by:** An independent tester of the fixes to migration (a model).
- **Symptom:** In the source, a table with a `serial` key and one with an identity have swapped their names. Both are created first in Ordex, with `serial` keys.
  Every command succeeds, and after the cutover the second table gets used IDs.
- **Cause:** The `serial` sequence is paired by name, with that of the other table in Ordex, and its default and its column are migrated. Both columns then use it,
  and the identity is paired with none.
- **Open:** Release 0.4 has it too. No fix was attempted, since nobody could have tested it before the release. Left to try: a finding if a sequence's name belongs to another column in Ordex, and its default would be migrated.
- **Test:** `swapped_serial_and_identity_share_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing was changed.
