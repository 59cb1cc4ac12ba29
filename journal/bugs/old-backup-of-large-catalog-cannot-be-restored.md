# A backup of d01c3c0 with 47 to 48 MiB of definitions did not restore

Found by an independent tester of the fixes to the catalog (a model). It was never released.

## Symptom

The restore failed with 54000, although it succeeded on d01c3c0.

## Cause

A restore is one request to meta. The fix for [oversized commits](oversized-commit-blocks-other-commits.md) limited every request to 47 MiB, while a log command holds 48.

## Fix

A request may fill a log command up to its last KiB. Only commits, which are batched, have the lower limit.

## Test

`TestRequestMayFillLogCommand` in meta.

## Cost

None.
