# Check on collated column fails each write

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** `code text COLLATE "C" CHECK (code ~* 'é')` is accepted, and then each write of a non-NULL value gives 0A000.
- **Cause, from reading:** internal/gateway/sql/planner/stored_collation.go:59 (67ffa5f) masks implicitC, and DefineCheck uses that function for new definitions. Such a table of d01c3c0 stays unwritable too, although docs/sql.md says that its COLLATE is ignored.
- **Open:** No fix was tried. **Cost:** None.
- **Test:** `check_on_collated_column_fails_each_write.py` in testing/knownbugs, an expected failure.
