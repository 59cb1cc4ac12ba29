# Wide rows within a store's limits

## Problem

Rows of 3.5 MB took [stores of 128 MiB](../bugs/wide-rows-exceed-limit-of-small-store.md) to 194 MiB, and rows of 3 MB [filled a disk](../bugs/large-rows-fill-small-disk.md)
of 100 MiB. Changing Pebble's settings had failed twice, because the number of copies of a row had no bound: one per level and L0 sublevel in each cursor
and compaction, 16 MiB per follower and group in replication, and one per run in an import's sort.

## What was tried

Three stores of 128 MiB and 25 random rows of 4 MB: eight writers, 16 readers, one `UPDATE` of all rows, a paused and a restarted store, a scatter, merges,
a backup, a restore and an import. The machine was overloaded. Each line is one run, and includes the kept steps above it.

| Step | Highest peak, MiB | Where |
| --- | --: | --- |
| Release 0.3 | 317 | Catch-up after the pause |
| Chunks in the delta, appends bounded by the limit, wide values of a sort read only in their turn | 168 | Batches of several groups at once |
| A budget for applying and merging, which frees memory first | 147 | Catch-up after the restart |
| Waiting for the flush of an oversized batch, and a bound per link | 139 | The pause |
| Rejected: each step also waits up to 200 ms for free memory | 140 | Reads beside updates |
| Reads share the budget | 165; 131 outside the pause, and 122 for reads beside updates | The pause |
| A new leader admits large writes like an established one | 124, with 7 MiB less of the binary resident | The pause |

The last cause was unexpected. Between its election and its first commit, a leader logged every write without admission, which is when all waiting
writers arrive. That also bypassed the rate limit of the disks.

Unmapping the code of the binary after the start gained nothing: 39 MiB of the file were resident with and without.

## Decision

About 62 MiB and 17 copies remain: socket buffers, the command, Raft's copy, the log's frame, the intent, the batch, and what a merge holds between rows.
A limit of 32 times the row would have let every store take 4 MiB, but a test with rows of 3.5 MB peaked at 126 of 128 MiB. So a row needs 64 MiB plus 24
times its size, and a disk of 64 times its size, which puts five copies in half of the reserve. Meta passes the least limits to all stores.
With rows of 4.19 MB the workload above peaked at 145 of 160 MiB, and with rows of 450 KB, which bypass the budget, at 117 of 128.
In three runs with rows of 1.55 MB, the disk of 100 MiB kept at least 15 MiB, its reserve.

The factor is measured, not derived. [A later fix](../bugs/wide-rows-from-many-gateways-exceed-store-memory.md) bounds the buffers of all accepted connections together.

## Not chosen

- Pebble's blob files keep values out of compactions too, but a flush still holds whole values, and erasure and the handling of damage would need a second kind of file.
  Chunks sort directly after their key, so range deletions, snapshots and purges cover them unchanged.
- Raising the least `--memory-limit` to 160 MiB would stop stores that have no wide row.

## Cost

Reading a wide value from the delta copies it once more. A store near its limit collects garbage before each wide row, and a dropped append waits up to a tick.
