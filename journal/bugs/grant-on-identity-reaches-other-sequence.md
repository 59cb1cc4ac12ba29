# A privilege on an identity's sequence was granted on another sequence

- **Found by:** An independent tester of the fixes to migration (a model). Release 0.4 has it too.
- **Symptom:** Two tables with identities had swapped their names in the source, and were created first in Ordex. A role could then set the other table's sequence. `check` had only notes.
- **Cause:** The `GRANT` names the sequence, while its value follows the column.
- **Fix:** The privilege is `unsupported`, and so omitted, if the name is that of another sequence in Ordex.
- **Rejected, without a trial:** Granting it on the paired sequence, which [another column can share](swapped-serial-and-identity-share-sequence.md).
- **Test:** `TestGrantOnIdentityReachesNoOtherSequence` in `tools/migrate`, which fails without the fix.
- **Cost:** Such a migration needs `--skip-unsupported` and a `GRANT` in Ordex, or renamed sequences.
