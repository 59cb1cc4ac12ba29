# A separate volume for data/ had no reserve

Found by an independent tester of the code's assumptions (a model).

## Symptom

With `data/` mounted on a small volume of its own, inserts filled it and all stores exited.

## Cause

The monitor measured only the file system of `--data-dir`.

## Fix

The monitor takes its sizes from the volume of `data/`. Separate volumes for `log/` and `runs/` lower the free space only while they are near their own reserves, and that of the log bounds the rate of writes. A [first version](separate-log-volume-prevents-repair.md) reported the fullest volume.

## Test

`TestSeparateVolumeKeepsItsReserve` in testing/operations.

## Cost

One more `statfs` per separate volume every 10 ms at most. Not measured.
