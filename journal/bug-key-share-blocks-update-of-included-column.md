# FOR KEY SHARE blocks an update of an included column

- **Found by:** An independent reader of the documents (a model).
- **Symptom:** After the first statement of a REPEATABLE READ transaction, the lock blocks updates of a column that a unique index includes.
- **Open:** A statement that cannot restart [locks unique entries in SHARE mode](bug-new-lock-conflicts-without-cause.md). No fix was tried.
- **Test:** `key_share_blocks_update_of_included_column.py` in testing/knownbugs, an expected failure.
