# A table restore recreated a dropped superuser

Found by an independent tester of backups (a model).

## Symptom

`restore --table` brought back a role that only had USAGE on the table's schema, which still existed.

## Cause

The required objects were collected from the backup before the restore looked at which of them exist.

## Fix

The search stops at each object that exists.

## Test

`TestRestoredTableUsesTheRightExistingObjects` in tools/backup.

## Cost

None.
