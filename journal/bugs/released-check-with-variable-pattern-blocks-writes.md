# Released check with variable pattern blocks writes

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** a CHECK of cdcf252 with `code COLLATE "C" ~* pattern_column` still gives 0A000 for each UPDATE of a row with a non-ASCII pattern, and the dump succeeds but cannot be restored.
- **Cause, from reading:** internal/gateway/sql/planner/stored_collation.go:62 (67ffa5f) matches only an *expr.Constant pattern. `concat('é')` also fails the writes. Backup and restore --from work.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `released_check_with_variable_pattern_blocks_writes.py` in testing/knownbugs, an expected failure.
