# Tables that share the sequence of an identity restored in only one order

- **Found by:** an independent reviewer of recent fixes (a model).
- **Symptom:** The restore of the identity's table failed with 42P07 after that of the other table.
- **Cause:** Only serial columns reused an existing sequence.
- **Fix:** Identity columns do too, with a warning.
- **Test:** `TestIdentityIsRestoredAfterTableThatSharesItsSequence`.
- **Cost:** In that order the column has a plain default, and is no identity.
