# An import misplaced a sequence whose values are below 1

- **Found by** an independent tester of the operator's tools (a model).
- **Symptom.** After an import of negative values, a sequence repeated them (23505), and an identity jumped to 1 or was exhausted (2200H).
- **Cause.** The maximum of a column began at 0, which also stood for a column without values.
- **Fix.** A part reports a maximum only for a column that has a value.
- **Test.** `TestImportAdvancesSequencesBelowOne`.
- **Cost.** None.
