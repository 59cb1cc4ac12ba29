# Inserts failed when the disk of an idle leader blocked

- **Found by** an independent tester of the fixes for blocked disks (a model).
- **Symptom.** INSERTs that needed a segment file failed with 58000, and no election began.
- **Cause.** The leader blocked in that read before it logged anything, so its loop never stalled.
- **Fix, tests and cost.** See [the probe of `data/`](writes-fail-while-leader-blocks-in-a-read.md), which also runs in an idle store.
