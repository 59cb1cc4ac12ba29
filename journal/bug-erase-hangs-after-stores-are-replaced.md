# Erase hangs after stores are replaced

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** `admin erase` still waits without an error after DROP TABLE, if the stores of a lost group were restarted with empty directories and the group has another table.
- **Cause, from reading:** internal/tools/admin/erase.go:246 (6d2bf74) ends the wait for moves only for the state "silent". These stores are "replaced". With all affected tables dropped, erase succeeds in 40 s.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `erase_hangs_after_stores_are_replaced.py` in testing/knownbugs, an expected failure.
