# A restored table differed in its sequence and constraints

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** `restore --table` left an existing sequence behind a saved one that had not been used since its `START`. `--as` could give an
  index the name of a `CHECK`, so that no dump loaded. With the table's own name, it renamed the indexes and omitted the foreign keys.
  Restored foreign keys lost their comments.
- **Cause:** An unused sequence counted as having no position. The choice of a name looked only at indexes. Any value of `--as` counted as a
  new name.
- **Fix:** The sequence is advanced to just before the saved first value, names avoid all constraints, the own name equals none, and
  comments are restored.
- **Test:** `TestRestoredTableKeepsItsConstraintsAndAdvancesAnUnusedSequence`.
- **Cost:** None.
