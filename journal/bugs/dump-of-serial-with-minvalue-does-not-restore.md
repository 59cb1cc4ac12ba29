# A dump of a serial column with a MINVALUE did not restore

Found by an independent tester of the fixes to dumps (a model). It was never released.

## Symptom

If the bounds of a serial column's sequence excluded 1, the restore failed with 22023.

## Cause

3e7bf08 dumps an altered sequence as a serial type, followed by `ALTER SEQUENCE`. The new sequence is then at 1, outside its new bounds.

## Fix

Such a sequence is dumped with `CREATE SEQUENCE`, as by d01c3c0.

## Test

`TestSerialWhoseBoundsExcludeOneIsRestored` in tools/dump.

## Cost

After the restore, an INSERT needs a privilege on that sequence, as for a renamed one.

## Attempts that failed

Adding `RESTART` was rejected: under psql it would [reset another table's sequence](dump-restore-resets-sequence-of-existing-table.md) of that name.
