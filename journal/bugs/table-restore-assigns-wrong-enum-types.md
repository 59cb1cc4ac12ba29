# A restored table got another enum type

Found by an independent tester of backups (a model).

## Symptom

After `restore --table` of a table whose default uses another table's serial sequence, `paid` read as `high`, or every SELECT panicked.

## Cause

The restore recorded enums by their positions in a slice, and then deleted elements from it.

## Fix

Enums are recorded by OID, and reused objects are kept apart from created ones.

## Test

`TestRestoredTableUsesTheRightExistingObjects` in tools/backup.

## Cost

None.
