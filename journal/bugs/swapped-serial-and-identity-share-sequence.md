# A serial column took the sequence of an identity in a table that was created first

- **Found by:** An independent tester of the fixes to migration (a model). Release 0.4 has it too.
- **Symptom:** In the source, a table with a `serial` key and one with an identity had swapped their names. Both were created first in Ordex, with `serial` keys.
  Every command succeeded, and after the cutover the second table got used IDs.
- **Cause:** The `serial` sequence is paired by name, with that of the other table in Ordex, and its column was migrated with `OWNED BY`. The identity was then paired with none.
- **Fix:** That `OWNED BY` is `unsupported`, as it already was if the column is an identity in Ordex too. With `--skip-unsupported` the identity stays paired, and the cutover gives a shared sequence the higher value.
- **Rejected after a trial:** Also omitting the default, and pairing the `serial` sequence with that of its own column. All 12 combinations of swapped tables then had exact values.
  But a renamed table that was not created first lost its default, and its inserts, which work with a shared sequence, got 23502.
- **Test:** `TestSerialTakesNoSequenceFromIdentity` in `tools/migrate`, which fails without the fix.
- **Cost:** Such a migration needs a renamed sequence, or `--skip-unsupported`, with which both columns can share one.
