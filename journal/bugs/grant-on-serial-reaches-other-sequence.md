# A privilege on a serial column's sequence is granted on another sequence

- **Found by:** An independent tester of [the same fix for identities](grant-on-identity-reaches-other-sequence.md) (a model). Release 0.4 has it too.
- **Symptom:** Two tables with `serial` keys had swapped their names in the source, and were created first in Ordex with identities. After `start --skip-unsupported`, a role had `UPDATE` on the other table's sequence.
  `check` lists the defaults and the columns of both sequences as `unsupported`, but not the privilege.
- **Cause:** The `GRANT` names the sequence, while its value follows the column.
- **Fix:** The check for identities covers every sequence: the privilege is `unsupported`, and omitted, if the sequence is paired with another one than that of its name.
- **Rejected:** Omitting it for every conflict of names. Where [both columns share the sequence](swapped-serial-and-identity-share-sequence.md), inserts into the `serial` one need the privilege.
- **Test:** `TestGrantOnSerialReachesNoOtherSequence`, which fails without the fix.
- **Cost:** One more finding in a schema that already needed `--skip-unsupported`.
