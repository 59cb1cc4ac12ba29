# An identity column that owns its former serial sequence repeated IDs

- **Found by:** An independent tester of the tools (a model). It is a regression of [a fix](precreated-identity-column-keeps-old-sequence.md). Release 0.4 has only the second symptom.
- **Symptom:** After `cutover`, and in the source after `failback`, a column that had been converted from `serial` to an identity gave used IDs. So did
  tables that were created in Ordex with `serial` keys, if the source's tables had swapped their names. Every command succeeded.
- **Cause:** Both sequences of the column were paired with the result of `pg_get_serial_sequence`, which was the former one. For a column without an identity
  in Ordex, a sequence of the same name won, although another table owned it.
- **Fix:** An identity is paired with the identity of its column, else with the sequence of its default, and never by name with that of another column.
  A former serial sequence is paired only by name. If both share one in Ordex, the identity's value is written.
- **Test:** `TestIdentityIsPairedWithSequenceOfItsColumn` in `tools/migrate`. Four of its six cases fail without the fix.
- **Cost:** None measured.
