# Ordex accepts nextval after a failback

- **Found by:** The developer of the fixes to migration (a model), as what they leave.
- **Symptom:** After `migrate failback`, both databases gave the same values.
- **Cause:** The option `read_only` covered only rows.
- **Fix:** A sequence follows the option of the table that owns it, and any other has its own. `failback` locks the sequences before it reads them.
  `nextval` also checks the newest catalog after its lock, since no rollback returns a value.
- **Test:** `TestTargetRefusesNextvalAfterFailback` and `TestReadOnlySequenceRefusesChanges`.
- **Cost:** A field in cluster version 5, and two lookups in the catalog for each `nextval`.
