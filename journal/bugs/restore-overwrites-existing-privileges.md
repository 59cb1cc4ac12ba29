# A restore overwrote the schema public and the role ordex

Found by an independent tester of backups (a model).

## Symptom

After a full restore into a cluster in use, its application lost its privileges on `public`.

## Cause

The backup's copies of the two built-in objects always replaced the target's.

## Fix

They do so only in a cluster without other entries, and only while the target's are in their initial state. Any other existing schema or role stays, and the command warns if it differs.

## Test

`TestOnlyEmptyClusterTakesBuiltInObjectsFromBackup` in tools/backup.

## Cost

In a cluster that already has a table or role, grants on `public` must be given by hand.
