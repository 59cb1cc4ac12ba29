# Inserts filled the smallest disk

Found by an independent tester of the disk space fixes (a model).

## Symptom

One store had a disk of 48 MiB and two had 192 MiB. Plain inserts ended the first with ENOSPC, although no other program used its disk.

## Cause and fix

The store did not see its own writes for 10 ms, in which a compaction can write the rest of so small a reserve. See [the compaction that exceeded `--max-disk-size`](compaction-exceeds-max-disk-size.md), whose fix, test and cost this bug shares. The tester's script showed the bug in 3 of 3 runs before that fix, and in 0 of 7 after it.
