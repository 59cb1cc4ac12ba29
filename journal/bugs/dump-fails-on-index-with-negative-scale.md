# An index of d01c3c0 with a negative scale failed the dump

- **Found by:** An independent tester of dumps (a model), as a lead.
- **Symptom:** `ordex dump` refused `CREATE INDEX ... (a::numeric(5, ))`, which was declared with `numeric(5, -1)` and still worked.
- **Cause:** d01c3c0 dropped a negative type modifier from the stored text.
- **Fix:** Decoding the descriptor takes the scale from the index's bound tree.
- **Test:** `TestIndexWithNegativeScaleIsDumped`.
- **Cost:** None. A `CHECK` has no tree, so its scale is lost, and its table has never accepted a write. The dump names such a constraint, or an index whose tree has no single scale for the precision, and succeeds once it is dropped.
