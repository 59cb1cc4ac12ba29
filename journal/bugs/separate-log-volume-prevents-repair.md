# A small volume for the log prevented repair

Found by an independent tester of the fixes to stores (a model). It was never released.

## Symptom

With `log/` on a volume of 64 MiB, a lost store's groups of 50 MiB were not copied, although `data/` had gigabytes free.

## Cause

The first fix for [separate volumes](separate-data-volume-has-no-reserve.md) reported the whole usage of the volume nearest to its reserve. Meta took that for the space for segment files.

## Fix

Sizes come from the volume of `data/`. Other volumes only raise the level of the disk, and lower the rate of writes.

## Test

`TestSmallVolumeCountsOnlyNearItsReserve` in base/diskspace.

## Cost

None.
