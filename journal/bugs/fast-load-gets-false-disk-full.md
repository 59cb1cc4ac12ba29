# A fast load got 53100 on disks that were half empty

Found by the developer of the fix for [deletions on full disks](delete-on-full-disks-stops-all-stores.md) (a model), when the load of that bug's script failed once in three runs.

## Symptom

Inserts of 50,000 rows got 53100 with 39 of 64 MiB free. The load alone failed in 1 of 8 runs on d01c3c0, and in 0 of 8 after that fix, on a busy machine.

## Cause

Unresolved intents count with at least twice their size. A load that outruns their resolution makes a group look full for a moment.

## Fix

While the leader's disk is not near its reserve, a prepare of 2 KiB or more waits up to 2 s for space before it is refused. The load then passed 16 of 16 runs, which at that failure rate is weak evidence.

## Test

`TestWriteWaitsForSpaceThatOnlyIntentsTake` in testing/operations checks the wait.

## Cost

Such a refusal comes 2 s later.
