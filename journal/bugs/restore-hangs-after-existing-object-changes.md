# A restore never ended after a reused object changed

Found by an independent tester of backups (a model).

## Symptom

A GRANT to a role that the restored table names made the restore repeat its commit without end.

## Cause

Each attempt expected the versions that the reused objects had when the restore began.

## Fix

Each attempt reads them again. It takes the current labels of a reused enum, checks the names again, and fails if a reused object was dropped or renamed.

## Test

`TestRestoreEndsAfterReusedObjectsChange` in tools/backup.

## Cost

None.
