# An open COMMENT fails a later migration

- **Found by:** The developer of the table lock fixes (a model).
- **Symptom:** A COMMENT or ANALYZE in a block commits after a migration has locked the table, and the migration gets 40001.
- **Open:** They take no lock. Waiting at their commit would only fail them instead.
- **Test:** `open_comment_fails_later_migration.py` in testing/knownbugs, an expected failure.
