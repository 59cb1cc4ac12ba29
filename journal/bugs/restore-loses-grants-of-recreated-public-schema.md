# A restore lost the grants of a recreated schema public

Found by an independent tester of backups (a model).

## Symptom

After `DROP SCHEMA public; CREATE SCHEMA public`, a restore into a new cluster gave the default privileges.

## Cause

The new cluster's untouched `public` counted as an existing schema.

## Fix

In an empty cluster the built-in schema is dropped or renamed as in the backup, in the commit that creates its successor.

## Test

`TestOnlyEmptyClusterTakesBuiltInObjectsFromBackup` in tools/backup.

## Cost

None.
