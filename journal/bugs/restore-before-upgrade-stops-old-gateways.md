# A restore before `admin upgrade` stopped the old gateways

- **Found by:** An independent tester of the operator's tools (a model).
- **Symptom:** After a backup of version 3 with a view of `current_user` was restored at version 2, gateways of d01c3c0 failed every statement.
- **Cause:** Only CREATE VIEW checked the types of a view's columns against the cluster version.
- **Fix:** A restore makes the same check. The other additions to descriptors are refused already, or are optional fields that old gateways skip.
- **Test:** `TestBackupThatOldGatewaysCannotLoadIsRefusedAtVersion2` in `testing/upgrade`.
- **Cost:** Such a backup needs `admin upgrade` first, and the error says so.
