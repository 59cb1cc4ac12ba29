# A separate volume for data/ had no reserve

Found by an independent tester of the code's assumptions (a model).

## Symptom

With `data/` mounted on a small volume of its own, inserts filled it and all stores exited.

## Cause

The monitor measured only the file system of `--data-dir`.

## Fix

The monitor also measures `data/`, `log/` and `runs/` where they are on other devices, and reports the volume that is nearest to its reserve.

## Test

`TestSeparateVolumeKeepsItsReserve` in testing/operations.

## Cost

One more `statfs` per separate volume every 10 ms at most. Not measured.
