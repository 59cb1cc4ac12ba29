# An open transaction mixes both kinds of definitions

- **Found by:** An independent tester of [legacy definitions](bug-go-unicode-rules-differ-from-postgres.md) (a model).
- **Symptom:** A schema change that stays open across `admin upgrade` commits a legacy definition beside revised ones, and joins then ignore the newer index.
- **Open:** The commit does not check that the catalog still agrees. No fix was tried.
- **Test:** `open_ddl_mixes_definitions.py` in testing/knownbugs, an expected failure.
