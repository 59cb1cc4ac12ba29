# An erasure hung after stores were replaced

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** `admin erase` waited without an error after DROP TABLE, if the stores of a lost group were restarted with empty directories and the group had another table.
- **Cause:** The wait for moves ended only for a store in the state "silent". These stores are "replaced".
- **Fix:** [One monitor, and a limit on every wait](../decisions/erasure-in-meta.md#waits).
- **Test:** `TestEraseFailsWhileALostGroupHasATable` in `tools/admin`.
