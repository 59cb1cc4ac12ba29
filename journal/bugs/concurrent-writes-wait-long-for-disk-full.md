# Concurrent writes waited half a minute for 53100

Found by an independent tester of the disk space fixes (a model). d01c3c0 does not have it.

## Symptom

Open transactions held the space of 64 MiB stores. With 48 writers of 900 kB rows, 53100 took 20 to 40 s, and some writers got 58000.

## Cause

A trace of the stores showed two causes. The three disks crossed their reserves in turn, and each crossing moved the leaderships: 20 terms in 30 s. Every move restarted the waiting writes. Also, only 22 writes had room to [wait for space](fast-load-gets-false-disk-full.md), so the others waited their 2 s in later batches.

## Fix

A leader resigns for its reserve only after it has been there for 5 s. An exhausted one still resigns at once. After one wait for space has failed, a store refuses without waiting for 5 s. The longest wait in three runs was then 3.6, 3.3 and 4.0 s.

## Test

`TestDisksThatHoverAtTheirReserveKeepTheirLeaders` in replication, and `TestWritesSkipTheWaitForSpaceAfterOneHasTimedOut` in store.

## Cost

A store at its reserve leads for 5 s longer.

## Attempts that failed

Removing the wait for space alone left a wait of 29 s, in one run.
