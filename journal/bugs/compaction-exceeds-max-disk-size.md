# A compaction exceeded --max-disk-size

Found by CI, where `TestLargeDeletionOrLockFillsNoDisk` measured 49.3 MiB in a directory that was limited to 48.

## Cause

A compaction is cancelled when it has used two thirds of the reserve, but it did not see its own output. Under `--max-disk-size`, the free space came from a walk of the directory every 0.2 to 1 s, and otherwise from a reading that was up to 10 ms old. Samples of the test showed compactions that wrote 10 MiB in 0.2 s, where the reserve is 7 MiB.

## Fix

The delta and the segment files are written through a file system that reports each write and removal to the `diskspace.Monitor`. The walk only corrects that count, and adds the log.

## Test

`TestWritesAndRemovalsCountBeforeTheNextWalk` in base/diskspace. The test that failed is unchanged.

## Cost

Two atomic additions per 64 KiB that is written, and a `stat` per removed file.
