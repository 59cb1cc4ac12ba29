# A privilege on a serial column's sequence is granted on another sequence

- **Found by:** An independent tester of [the same fix for identities](grant-on-identity-reaches-other-sequence.md) (a model). Release 0.4 has it too.
- **Symptom:** Two tables with `serial` keys had swapped their names in the source, and were created first in Ordex with identities. After `start --skip-unsupported`, a role had `UPDATE` on the other table's sequence.
  `check` lists the defaults and the columns of both sequences as `unsupported`, but not the privilege.
- **Cause:** The `GRANT` names the sequence, while its value follows the column.
- **Open:** Where [both columns share the sequence](swapped-serial-and-identity-share-sequence.md), inserts into the `serial` one need the privilege, so it cannot always be omitted.
  Left to try: omitting it only if the default was refused.
- **Test:** `grant_on_serial_reaches_other_sequence.py` in testing/knownbugs, an expected failure.
- **Cost:** None, since nothing was changed.
