# A migrated view got default privileges that it lacked in the source

- **Found by:** An independent tester of the recent fixes to the tools (a model).
- **Symptom:** A role read a view in Ordex on which it had no privilege in the source.
- **Cause:** A view that depends on one with a later name is created in a second pass. That followed the source's `ALTER DEFAULT PRIVILEGES`, which applied if it was for the role of the migration.
- **Fix:** The default privileges are created after all passes.
- **Test:** `TestDefaultPrivilegesDoNotReachMigratedViews`.
- **Cost:** None.
